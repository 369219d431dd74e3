// The steps of one writer of a run: their indexes, and what has become of each attempt at one. It has one
// step in hand at a time, and any number in its run's backlog. No threads or I/O.
//
// Another program may have taken the writer further, so counting gives only a likely index. A part that has
// been saved at a wrong one is gone from the buffer. So only a step of one part is sent on a guess, and any
// other waits for the pool's word.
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

  // What its index rests on.
  enum class Footing : uint8_t {
    kCounted,  // It has no part to send yet.
    kGuessed,  // Its one part is sent there, and a conflict only shows that the guess was wrong.
    kAwaited,  // Its parts wait for the pool's word.
    kBound,    // By that word, or by counting on from a step that has it and is not yet saved.
  };

  uint64_t serial = 0;
  int64_t number = 0;
  StepIndex index = 0;
  StepLabel label;
  bool is_resend = false;
  std::optional<int64_t> number_before;
  Footing footing = Footing::kCounted;
  bool has_missed = false;  // Its guess was wrong, so another program may have ended this very step.
  bool has_static_field = false;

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
  [[nodiscard]] bool may_leave() const { return footing == Footing::kGuessed || footing == Footing::kBound; }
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

// For FindStep.
struct IndexQuestion {
  uint64_t serial = 0;
  StepIndex likely = 0;
  int64_t number = 0;
  std::optional<SeatPlace> presumed;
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
  // The next to put, if a step waits for its index and no answer could be outdated by a guess that is under
  // way.
  std::optional<IndexQuestion> take_question();
  // Gives the steps that have an index from now on.
  std::vector<AttemptRef> found(const IndexQuestion& question, const Result<SeatPlace>& place);

  // Only arrays ask for room in the buffer, so a long row of steps without any must do so too.
  [[nodiscard]] bool must_ask_for_room() const { return unasked_bytes_ > kMaxAttributeBytes; }
  void note_room() { unasked_bytes_ = 0; }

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
  // What an answer means to the backlog. After a wrong guess, that step and those behind it wait for the
  // pool.
  Result<SendReport> review(Backlog::Ticket ticket, Result<SendReport> answer);
  // Follows Backlog::answered().
  void answered(Backlog::Ticket ticket, const Result<SendReport>& answer);
  // These two enclose the caller's own attempt. After a wrong guess its answer is empty.
  void begin_ending(StepAttempt& attempt);
  std::optional<Result<SendReport>> ended(const AttemptRef& attempt, Result<SendReport> answer);
  // What the caller is to hear. BUSY says that a step is not saved, so it never follows IN_DOUBT, even if the
  // step has been begun again.
  SendReport tell(const StepAttempt& attempt, SendReport report);
  // Does nothing unless the attempt is in hand. One that may be saved cannot be taken back, so it is queued.
  void abandon(uint64_t serial, std::string_view why);
  // For a connection that closes: an error if a step is in hand, which is abandoned.
  Result<> take_unended();

  // True if only another connection can have ended this step.
  [[nodiscard]] bool is_beyond(int64_t number) const { return !in_hand_ && number > last_; }
  // The index of this step, if the run can end with it.
  [[nodiscard]] Result<StepIndex> index_of_last(int64_t number) const;

 private:
  // The latest that is queued with this number, or null.
  [[nodiscard]] const StepAttempt* find_queued(int64_t number) const;
  [[nodiscard]] Error still_in_hand() const;
  Backlog::Ticket add_to_backlog(const AttemptRef& attempt, Slot slot, size_t bytes, pid_t thread);
  // These are in seat_steps_indexes.cpp.
  void let_leave(const AttemptRef& attempt, bool is_only_part);
  void bind(const AttemptRef& attempt, StepIndex index);
  // True if the answer only shows that its guess was wrong.
  bool note_miss(StepAttempt& attempt, const Result<SendReport>& answer);
  void recount(std::vector<AttemptRef>& bound);
  void note_place(const SeatPlace& place);
  static void address(const StepAttempt& attempt, OutgoingBlock& part);

  void pass(const StepAttempt& attempt);
  void save(const AttemptRef& attempt);
  void give_up(const AttemptRef& attempt, const Error& why);
  void drop(StepAttempt& attempt, const Error& why);

  const Declaration& declaration_;
  Backlog& backlog_;
  const uint32_t seat_;
  StepIndex next_ = 0;  // These two count the steps that are saved or queued.
  std::optional<int64_t> last_;
  std::optional<int64_t> doubted_;  // The highest number that the caller has heard to be in doubt.
  SeatPlace known_;                 // The seat has come at least this far.
  AttemptRef basis_;                // The latest new step to be bound.
  std::set<uint64_t> unbound_;  // The serials of those that are guessed, and then of those that are awaited.
  std::set<Backlog::Ticket> recalled_;  // Guesses that are under way behind a wrong one.
  size_t endings_under_way_ = 0;        // The caller's own attempts.
  bool is_asking_ = false;
  uint64_t serials_ = 0;
  size_t unasked_bytes_ = 0;
  AttemptRef in_hand_;  // Open or held.
  std::map<uint64_t, AttemptRef> unsaved_;
  std::map<Backlog::Ticket, AttemptRef> by_ticket_;
  LastingMarks marks_;
};

}  // namespace tp
