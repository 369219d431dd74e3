// One rank's side of the protocol. It does no I/O of its own, so thousands can share a loop. Use it only on
// that loop's thread.
#pragma once

#include "common/protocol/find_step.hpp"
#include "rank/client/block.hpp"
#include "rank/client/shared_uplink.hpp"
#include "rank/uplink/seeds.hpp"

namespace tp {

// Who compresses a block. Under kAuto the rank does, since that costs it no more than sending raw values, and
// it shrinks a record further while that waits for the link.
// kRank never shrinks: readers decode many times faster, but a burst that links limit takes up to twice as
// long. Choose it where links are ample (journal/lattice-coding.md). kHelper spares the rank the codec, but
// sends several times the bytes. Choose it only for slow cores behind fast links (journal/raw-path.md).
enum class Encode : uint8_t { kHelper = 0, kRank = 1, kAuto = 2 };

struct SessionConfig {
  Seeds seeds;
  Encode encode = Encode::kAuto;
  std::optional<SharedUplink> shared;  // Without one, the rank has an uplink of its own.
  Workers* workers = nullptr;          // For shrinking records.
  // Told whether blocks should be left for send() to compress, which then waits for a turn.
  std::function<void(bool)> on_lack_of_cores = [](bool /*lacks_cores*/) {};
};

enum class Outcome : uint8_t { kSaved = 0, kBusy = 1, kInDoubt = 2 };

struct SendReport {
  Outcome outcome = Outcome::kBusy;
  std::string reason;  // Why it was not saved.
};

class Session {
 public:
  using RunHandle = uint32_t;

  // The network reaches helpers, and is this session's alone. Destroying the session abandons its calls, with
  // no callback.
  Session(Loop& loop, Network& network, SessionConfig config);
  ~Session();

  // Declares the run or joins it, retrying until `timeout`. The declaration must be normalized.
  // `awaits_store` is as in Open.
  void open(Declaration declaration, Duration timeout, std::function<void(Result<RunHandle>)> done,
            bool awaits_store = false);
  // Requests that go through ask() name the run with it. A later run of that name gets another handle.
  [[nodiscard]] RunUid uid_of(RunHandle run) const;
  // True if it was when it was last opened.
  [[nodiscard]] bool is_finished(RunHandle run) const;
  // Likewise: see Opened.
  [[nodiscard]] bool is_unproved(RunHandle run) const;

  // In a run of whole steps: where a seat stands, and which of its steps has `number`. It retries until
  // `timeout`. It must have succeeded once before the seat's first ending is sent.
  void find_step(RunHandle run, uint32_t seat, std::optional<int64_t> number, Duration timeout,
                 std::function<void(Result<SeatPlace>)> done,
                 std::optional<SeatPlace> presumed = std::nullopt);

  // For the first writer of a run of whole steps. If the step stays open, operators get to see it.
  void note_begun(RunHandle run, StepIndex step, int64_t number);

  // One attempt, answered within 2 s of `called` (the moment that the user's call began). Errors are
  // permanent: kInvalid, kConflict or kClosed. After kBusy or kInDoubt, the same call may be made again at
  // once: the block keeps its place. No borrowed buffer from block.values is read after `done`. Several sends
  // may be in progress.
  //
  // Parts go the same way, in any order. Only an ending's answer is one for the user. An ending waits for the
  // parts that it names and for the seat's previous ending to be saved, and is kBusy if they are not in time.
  // Once a seat's new step has met a conflict, so do its later ones, until find_step() is called again.
  void send(RunHandle run, OutgoingBlock block, Instant called, std::function<void(Result<SendReport>)> done);

  // Puts a request about a run, which need not be open, to any helper, and to others if that is slow or
  // fails.
  template <class Request>
  void ask(const Declaration& run, const Request& request, Duration timeout,
           std::function<void(Result<typename Request::Reply>)> done) {
    ask_raw(run, Request::kType, serialize(request), timeout, [done](const Result<std::string>& reply) {
      done(reply.and_then(
          [](const std::string& bytes) { return deserialize<typename Request::Reply>(bytes_of(bytes)); }));
    });
  }

 private:
  void ask_raw(const Declaration& run, uint16_t type, std::string request, Duration timeout,
               std::function<void(Result<std::string>)> done);

  class State;
  std::unique_ptr<State> state_;
};

}  // namespace tp
