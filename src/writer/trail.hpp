// Which blocks of a run this process has handed over, through all its connections. Any thread may use it.
#pragma once

#include <map>
#include <memory>

#include "base/digest.hpp"
#include "env/loop.hpp"
#include "protocol/check.hpp"

namespace tp {

struct LastWord;

class Trail {
 public:
  // The process's one trail for the run of that pool. A forked child starts with none.
  static std::shared_ptr<Trail> of(const Digest& pool, const Declaration& declaration);

  // The calling thread has handed over a block.
  void note(StepIndex step, Slot slot, uint32_t every);
  // The calling thread cannot go on until a block is saved.
  void note_waiting(Instant now);
  // True if that has lately been so for every living thread that has handed over a block.
  [[nodiscard]] bool all_threads_wait(Instant now);
  // True if /proc shows that each of the program's other threads sleeps until another thread wakes it.
  [[nodiscard]] bool is_process_stuck(Instant now) const;
  // A connection begins or ends writing. The process has left once all have.
  void join(Instant now);
  void leave();
  [[nodiscard]] uint64_t connections() const;
  [[nodiscard]] Instant first_joined() const;

  // True only once for a step, so that the process hears of its disputed label once.
  bool is_first_remark(StepIndex step);
  // The same, for a line about an incomplete step.
  bool is_first_notice(StepIndex step);
  // A connection has left, and has given the pool its time to publish. The next block undoes that.
  void note_waited();
  [[nodiscard]] bool has_waited() const;
  // The user has been told all that the pool can say of the run. The next block or connection undoes that.
  void note_checked();
  // Unless that is so, keeps what the process needs to ask as it exits.
  void owe(std::shared_ptr<const LastWord> word);
  // Of all the process's trails that have no connection.
  static std::vector<std::shared_ptr<const LastWord>> take_owed();

  // A visit with what the trail knows, and a serial number above all earlier ones.
  Visit next_visit(std::optional<Seat> seat);

  [[nodiscard]] StepIndex end() const;  // One past the last step.
  [[nodiscard]] size_t slots() const;
  [[nodiscard]] size_t blocks_in(StepIndex step) const;
  // In any step.
  [[nodiscard]] bool has_any_of(const SlotSet& slots) const;
  // The next step in which it has one of these blocks that it lacks in `step`.
  [[nodiscard]] std::optional<StepIndex> resumed_after(StepIndex step, const SlotSet& among) const;
  // The first block that it has left out of an otherwise steady series. Writers that share out a run's steps,
  // in turn or in ranges, leave no such trail.
  [[nodiscard]] std::optional<StepSlot> slip() const;

 private:
  // The outputs of one block, counted without the steps in which its field is not due.
  struct Series {
    uint32_t every = 1;
    std::map<uint64_t, uint64_t> ranges;  // From the first to one past the last.

    [[nodiscard]] bool contains(uint64_t output) const;
    [[nodiscard]] std::optional<uint64_t> slip() const;
  };

  void forget_ended_threads();

  std::map<Slot, Series> series_;
  std::map<pid_t, Instant> threads_;  // With the time at which each last waited.
  std::map<pid_t, Instant> waiters_;  // The same, for any thread that has lately waited.
  size_t forget_at_ = 0;
  Instant first_joined_;
  std::optional<StepIndex> remarked_;
  std::optional<StepIndex> noticed_;
  bool waited_ = false;
  bool checked_ = false;
  std::shared_ptr<const LastWord> owed_;
  StepIndex end_ = 0;
  uint64_t joins_ = 0;
  uint64_t connections_ = 0;
  uint64_t visits_ = 0;
};

}  // namespace tp
