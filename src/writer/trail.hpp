// Which blocks of a run this process has handed over, through all its connections. Any thread may use it.
#pragma once

#include <map>
#include <memory>

#include "base/digest.hpp"
#include "protocol/check.hpp"

namespace tp {

class Trail {
 public:
  // The process's one trail for the run of that pool. A forked child starts with none.
  static std::shared_ptr<Trail> of(const Digest& pool, const Declaration& declaration);

  void note(StepIndex step, Slot slot, uint32_t every);
  // A connection begins or ends writing. The process has left once all have.
  void join();
  void leave();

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

  std::map<Slot, Series> series_;
  StepIndex end_ = 0;
  uint64_t joins_ = 0;
  uint64_t connections_ = 0;
  uint64_t visits_ = 0;
};

}  // namespace tp
