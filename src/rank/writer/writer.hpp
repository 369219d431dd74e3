// One rank's blocking, thread-safe way into a pool. <tidepool/tidepool.h> states what each call promises.
#pragma once

#include <condition_variable>
#include <deque>
#include <list>

#include "common/protocol/run_ends.hpp"
#include "rank/writer/backlog.hpp"
#include "rank/writer/connection.hpp"
#include "rank/writer/errands.hpp"
#include "rank/writer/interruption.hpp"
#include "rank/writer/room_claims.hpp"
#include "rank/writer/seat_steps.hpp"
#include "rank/writer/slabs.hpp"
#include "rank/writer/waiting.hpp"
#include "rank/writer/watch.hpp"

namespace tp {

struct WriterOptions {
  Encode encode = Encode::kAuto;
  std::optional<Sharing> sharing = Sharing{{}, uplink_beside_library()};
  size_t buffer_bytes = size_t{256} << 20;
  Duration open_timeout = 30s;
};

// All that a process needs to ask about a run once more, when its connections have gone.
struct LastWord {
  std::filesystem::path path;
  PoolFile pool;
  Declaration declaration;
  Launch launch;
  std::optional<StepIndex> last;
};

// How far a put to a step has come, for a caller that waits in slices.
struct CallProgress {
  bool has_begun = false;
  uint64_t pieces = 0;
  uint64_t first_row = 0;
};

// It outlasts the call that asked it, since a caller may wait in slices.
struct SeatQuestion {
  std::optional<int64_t> number;
  std::optional<Result<SeatPlace>> answer;
  Instant stale = Instant::max();
};

class Writer {
 public:
  // Lives as long as its Writer.
  struct Run {
    Run(Declaration declared, Session::RunHandle opened, Launch launched);
    // The puts that have failed, and what is wrong with the run, unless that has been taken already.
    Result<> take_failure();
    [[nodiscard]] std::string describe_unsaved() const;
    // Why its puts wait in vain, unless the pool would take one of them.
    [[nodiscard]] std::optional<Error> dead_end() const;

    const Declaration declaration;
    const Session::RunHandle handle;
    const Launch launch;
    const std::shared_ptr<Attendance> attendance;
    std::atomic<bool> was_finished = false;  // When it was last opened.
    Backlog backlog{declaration};            // These are guarded by the Writer's mutex.
    Watch watch;
    std::map<uint32_t, SeatSteps> seats;
    KnownFields fields;
    std::map<uint32_t, std::shared_ptr<SeatQuestion>> questions;  // By seat.
  };
  // One writer of a run of whole steps.
  struct Seated {
    Run* run = nullptr;
    SeatSteps* steps = nullptr;
  };

  Writer(const std::filesystem::path& path, const PoolFile& pool, const WriterOptions& options);
  ~Writer() { stop(); }

  // `launch` names the run.
  Result<Run*> open(Declaration declaration, Launch launch);
  // Whether any seat that it has taken there has ended a step.
  bool has_ended_steps(const Run& run);
  Result<SendReport> send(Run& run, const UserBlock& block);
  // `left`: for how long the caller will go on trying, in this call or later ones.
  Result<> put(Run& run, const UserBlock& block, Duration timeout, Duration left);
  // `mark` stands for the puts to wait for. If it is 0, it is set to those made so far.
  Result<> flush(Run& run, Duration timeout, uint64_t& mark);
  Result<> finish(Run& run, int64_t last_step, Duration timeout);

  // Whole steps: see <tidepool/steps.h>. An attempt at a step has a serial number.
  Result<Seated> take_seat(Run& run, uint32_t seat);
  Result<uint64_t> begin_step(Seated seat, int64_t number, const StepLabel& label, Duration timeout);
  // After an error the caller must abandon the step, or after kTimeout may repeat the call.
  Result<> put(Seated seat, uint64_t serial, const UserCall& call, Duration timeout, CallProgress& progress);
  Result<> add_attributes(Seated seat, uint64_t serial, Attributes attributes);
  Result<> submit_step(Seated seat, uint64_t serial);
  Result<SendReport> end_step(Seated seat, uint64_t serial);
  void abandon_step(Seated seat, uint64_t serial, std::string_view why);
  Result<> finish(Seated seat, int64_t last_step, Duration timeout);

  // An error unless, in every run, each put is saved or has failed for good by then. It is not kTimeout if
  // the rest wait in vain. `closing`: the caller will send no more.
  Result<> wait(Duration timeout, bool closing = false);
  // kTimeout if that would be so, or unless the pool has also heard that this connection is done, and said
  // what it can of each run.
  Result<> leave(Duration timeout);
  // Names all that is not saved, or is known not to be published. Runs that have not been checked for good
  // are left to check_at_exit().
  Result<> take_losses();
  // Leaves, does the same, and then refuses all further work.
  Result<> close(Duration timeout);
  // True once each put is saved. It allocates nothing and waits for no lock, so it may follow an interrupted
  // call.
  [[nodiscard]] bool poll_until_saved(Duration timeout);
  // Begins to leave a run that it has not opened, for a process that is exiting.
  void say(const LastWord& word);
  // Asks once about any run, without counting as one of its writers.
  Result<RunProgress> progress_of(const Declaration& run);
  // Puts CheckRun, ListRunEnds, FindFile or CloseRun to any helper.
  template <class Request>
  Result<typename Request::Reply> ask(const RunId& about, const Request& request, Duration timeout) {
    const Declaration run{.id = about};
    return wait_for_answer<typename Request::Reply>(
        [&](auto done) { connection_.ask(run, request, timeout, done); });
  }
  // The same in the background, until it is answered or the connection closes.
  void tell(const CheckRun& visit);
  void tell(const NoteJob& note);
  // `answered` runs on another thread, also for an error that is permanent.
  void ask_until_answered(const RunId& about, const ListRunEnds& request,
                          const std::function<void(const Result<ListRunEnds::Reply>&)>& answered);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] Duration open_timeout() const { return options_.open_timeout; }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Copy {
    Run* run = nullptr;
    Backlog::Ticket ticket = 0;
    Placement placement;
    Slab slab;
  };

  Result<Connection::OpenRun> open_in_pool(const Declaration& declaration, const Launch& launch,
                                           Instant deadline);
  Result<bool> has_peer_in(Declaration run, RunUid uid, const Launch& launch);
  Result<OutgoingBlock> prepare(const Run& run, const Placement& placement, Slab slab, bool is_sent_next);
  // False if the buffer is full of puts that may be waiting for this very block, and it `may_pass` them.
  Result<bool> reserve(Run& run, StepIndex step, size_t bytes, Duration timeout, bool may_pass);
  // Fills a new slab for which room is reserved, and then takes `lock`.
  Result<> copy_to_slab(size_t bytes, Slab& slab, Lock& lock,
                        const std::function<Result<>(std::byte*)>& copy);
  // The caller's own attempt. It holds `lock` before and after.
  Result<SendReport> send_once(Run& run, OutgoingBlock block, Instant called, Lock& lock);
  Result<> finish_with(Run& run, StepIndex last, Duration timeout);
  // True once the pool has the run's end.
  Result<bool> try_finishing(Run& run, StepIndex last, Instant deadline);
  void work_in_background();
  void prepare_copy(Lock lock);
  // Has the seat learn where it stands. After kTimeout, the same call waits on for the same answer.
  Result<SeatPlace> find_step(Run& run, uint32_t seat, std::optional<int64_t> number, Instant deadline,
                              Lock& lock);
  // It holds `lock` before, and after unless it fails.
  Result<> take_piece(Seated seat, const AttemptRef& attempt, const StepPiece& piece, Instant deadline,
                      Lock& lock);
  void build_next_part(Lock lock);
  void ask_for_index(Lock lock);
  void ask_about(Run& run, Lock lock);
  void add_errand(Errands::Attempt attempt);
  void run_errand(Lock lock);
  void reopen(Run& run);
  void advance(Run& run, Lock lock);
  // Follows every change to a watch.
  void attend(Run& run, Lock lock);
  // Waits for `done`, and meanwhile lets the watches say what holds it up.
  bool await(Lock& lock, Instant deadline, const std::function<bool()>& done, bool closing = false);
  void stop();

  // These require the mutex.
  Result<> admit(Run& run, StepIndex step);
  // The same, unless an earlier put has failed.
  Result<> admit_put(Run& run, StepIndex step);
  // Sends the attempt's part off, if the piece belongs in the next.
  Result<> make_way(Seated seat, const AttemptRef& attempt, const StepPiece& piece);
  // Follows every change to a seat's steps.
  void seek_index(Seated seat);
  // The caller must then notify work_.
  void build_later(Seated seat, PartJob job);
  [[nodiscard]] bool awaits_only_a_small_part() const;
  // Has the ending built, if the attempt is still open. Null if it is saved.
  Result<AttemptRef> stop_taking(Seated seat, uint64_t serial);
  // A run whose puts wait in vain, if that is so for all that have any.
  Run* dead_end();
  void begin_leaving(Run& run, std::optional<StepIndex> last);
  // With the copies under way, unless their claims have lapsed by `when`.
  [[nodiscard]] size_t held_bytes(Instant when = Instant::min()) const;
  [[nodiscard]] size_t usable_buffer_bytes(const Run& run) const;
  [[nodiscard]] std::string describe_unsaved() const;
  Result<> collect_losses();

  const std::filesystem::path path_;
  const PoolFile pool_file_;
  const WriterOptions options_;
  SlabCache slabs_;

  std::mutex mutex_;
  Wakeup progress_;
  std::condition_variable work_;
  Instant work_due_ = Instant::max();  // When the background thread wakes by itself.
  std::list<Run> runs_;
  RoomClaims claims_;
  std::deque<Copy> copies_;
  std::deque<std::pair<Seated, PartJob>> parts_;
  bool is_building_ = false;  // Parts are built in order, and one at a time.
  std::deque<std::pair<Seated, IndexQuestion>> index_questions_;
  Errands errands_;
  bool closed_ = false;

  Connection connection_;
  std::once_flag stopped_;
  std::thread background_;
};

}  // namespace tp
