// The steps of one writer of a run: their indexes, and what has become of each attempt at one. It has one
// step in hand at a time, and any number in its run's backlog. No threads or I/O.
#pragma once

#include "common/protocol/find_step.hpp"
#include "rank/writer/backlog.hpp"
#include "rank/writer/cutter.hpp"

namespace tp {

struct StepAttempt {
  enum class State : uint8_t {
    kOpen,    // It takes arrays.
    kHeld,    // It has all its parts. Only the caller's own attempts send its ending.
    kQueued,  // Its ending is in the backlog.
    kSaved,
    kFailed,  // Or abandoned.
  };

  uint64_t serial = 0;
  int64_t number = 0;
  StepIndex index = 0;
  StepLabel label;
  bool is_resend = false;
  std::optional<int64_t> number_before;
  bool is_pinned = false;  // To its index, by a static field or by a part that has left.
  bool is_passed = false;  // The seat is known to be past its number, so later steps do not rest on it.

  State state = State::kOpen;
  Error failure;
  std::shared_ptr<StepCatalog> catalog;  // These three serve while it is open.
  Cutter cutter;
  size_t unfinished_calls = 0;
  size_t doubts = 0;  // The caller's attempts that are under way, or have ended in doubt.

  std::set<Backlog::Ticket> tickets;
  std::optional<Backlog::Ticket> ending_ticket;
  std::vector<Digest> digests;  // Of the earlier parts that are built.
  size_t raw_ending_bytes = 0;
  std::optional<OutgoingBlock> ending;       // Once it is built, until it is queued.
  StepAttributes marks;                      // Those that it gives, once it has all its parts.
  std::optional<Digest> part_of_attributes;  // Once it is built, if the step has one.

  [[nodiscard]] bool is_settled() const { return state >= State::kSaved; }
};

using AttemptRef = std::shared_ptr<StepAttempt>;

// A part that waits to be built. Those of an attempt must be built in order.
struct PartJob {
  AttemptRef attempt;
  std::shared_ptr<StepCatalog> catalog;
  RawPart raw;
  std::optional<Backlog::Ticket> ticket;  // An ending has none.
  bool is_of_attributes = false;
};

class SeatSteps {
 public:
  SeatSteps(const Declaration& declaration, Backlog& backlog, uint32_t seat, LastingMarks marks)
      : declaration_(declaration), backlog_(backlog), seat_(seat), marks_(std::move(marks)) {}

  [[nodiscard]] uint32_t seat() const { return seat_; }
  [[nodiscard]] StepIndex next() const { return next_; }
  [[nodiscard]] const LastingMarks& marks() const { return marks_; }
  // Such as: step 41 of writer 3 of jet/7.
  [[nodiscard]] std::string describe(int64_t number) const;
  // What the pool has said of the seat.
  void learn(const SeatPlace& place);
  // Moves the new steps that are not saved to behind that place. False if they need not move, or cannot.
  bool catch_up(const SeatPlace& place);
  // Learns it if a step that waits was taken for a new one, though it is not past that place. Steps that were
  // counted from it could not move. False if nothing has changed.
  bool pass_resends(const SeatPlace& place);

  // Only arrays ask for room in the buffer, so a long row of steps without any must do so too.
  [[nodiscard]] bool must_ask_for_room() const { return unasked_bytes_ > kMaxAttributeBytes; }
  void note_room() { unasked_bytes_ = 0; }

  [[nodiscard]] bool is_overtaken() const { return is_overtaken_; }
  // True if only the pool can know which step has this number.
  [[nodiscard]] bool must_look_up(int64_t number) const;
  // `found` is the pool's answer, if one was needed. An attempt in hand at the same step is abandoned.
  Result<AttemptRef> begin(int64_t number, std::optional<StepIndex> found);
  // The attempt, which is null if it is saved, or its failure.
  [[nodiscard]] Result<AttemptRef> find(uint64_t serial) const;
  // An error unless it takes arrays.
  [[nodiscard]] Result<AttemptRef> find_open(uint64_t serial) const;

  // These two require an open attempt.
  PartJob cut_part(const AttemptRef& attempt, pid_t thread);
  Result<PartJob> cut_ending(const AttemptRef& attempt);
  // If the ending's long attributes travel apart. It must be built before the ending.
  std::optional<PartJob> cut_attributes(const PartJob& ending, pid_t thread);
  // Leaves a held attempt to the backlog.
  void queue(const AttemptRef& attempt, pid_t thread);
  void built(const PartJob& job, Result<OutgoingBlock> part);
  // What an answer means to the backlog, or to the caller. If another connection has taken the step's index,
  // this moves it and those behind it on, to be tried again.
  Result<SendReport> review(Backlog::Ticket ticket, StepIndex sent_as, Result<SendReport> answer);
  Result<SendReport> review(const StepAttempt& attempt, StepIndex sent_as, Result<SendReport> answer);
  // Follows Backlog::answered().
  void answered(Backlog::Ticket ticket, const Result<SendReport>& answer);
  // The answer to the caller's own attempt.
  void ended(const AttemptRef& attempt, const Result<SendReport>& answer);
  // Does nothing unless the attempt is in hand. One that may be saved cannot be taken back, so it is queued.
  void abandon(uint64_t serial, std::string_view why);
  // For a connection that closes: an error if a step is in hand, which is abandoned.
  Result<> take_unended();

  // True if only another connection can have ended this step.
  [[nodiscard]] bool is_beyond(int64_t number) const { return !in_hand_ && number > last_; }
  // The index of this step, if the run can end with it.
  [[nodiscard]] Result<StepIndex> index_of_last(int64_t number) const;

 private:
  [[nodiscard]] std::optional<StepIndex> recall(int64_t number) const;
  [[nodiscard]] Error still_in_hand() const;
  Backlog::Ticket add_to_backlog(const AttemptRef& attempt, Slot slot, size_t bytes, pid_t thread);
  bool move_on(const StepAttempt& first, const SeatPlace& place);
  void pass(const StepAttempt& attempt);
  void save(const AttemptRef& attempt, const SendReport& report);
  void give_up(const AttemptRef& attempt, const Error& why);
  void drop(StepAttempt& attempt, const Error& why);

  const Declaration& declaration_;
  Backlog& backlog_;
  const uint32_t seat_;
  StepIndex next_ = 0;  // These two count the steps that are saved or queued.
  std::optional<int64_t> last_;
  bool is_overtaken_ = false;  // Another program has ended steps that those do not count.
  uint64_t serials_ = 0;
  size_t unasked_bytes_ = 0;
  AttemptRef in_hand_;  // Open or held.
  std::map<uint64_t, AttemptRef> unsaved_;
  std::map<Backlog::Ticket, AttemptRef> by_ticket_;
  LastingMarks marks_;
};

}  // namespace tp
