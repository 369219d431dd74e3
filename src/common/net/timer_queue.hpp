#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "common/base/result.hpp"
#include "common/env/loop.hpp"

namespace tp::net {

// Timers by due time, and then by age. Setting or cancelling one makes no system call. Most are cancelled, so
// that only frees the timer's slot, and its place in the heap is dropped later.
class TimerQueue {
 public:
  Loop::TimerId add(Instant when, std::function<void()> work) {
    if (free_.empty()) {
      invariant(slots_.size() >> kSlotBits == 0, "a loop has at most four million timers");
      free_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const Loop::TimerId timer = ++last_serial_ << kSlotBits | free_.back();
    slots_[free_.back()] = {timer, std::move(work)};
    free_.pop_back();
    if (heap_.size() > 4 * slots_.size()) {
      std::erase_if(heap_, [this](const Place& place) { return !is_set(place.second); });
      std::ranges::make_heap(heap_, std::greater());
    }
    heap_.emplace_back(when, timer);
    std::ranges::push_heap(heap_, std::greater());
    return timer;
  }

  // Returns the timer's work, or nothing if it is gone.
  std::function<void()> remove(Loop::TimerId timer) {
    if (!is_set(timer)) return nullptr;
    free_.push_back(slot_of(timer));
    std::function<void()> work = std::exchange(slots_[slot_of(timer)], {}).work;
    while (!heap_.empty() && !is_set(heap_.front().second)) {
      std::ranges::pop_heap(heap_, std::greater());
      heap_.pop_back();
    }
    return work;
  }

  std::function<void()> remove_first() { return remove(heap_.front().second); }
  [[nodiscard]] bool empty() const { return heap_.empty(); }
  [[nodiscard]] Instant first_due() const { return empty() ? Instant::max() : heap_.front().first; }

 private:
  static constexpr int kSlotBits = 22;
  using Place = std::pair<Instant, Loop::TimerId>;
  struct Slot {
    Loop::TimerId timer = 0;
    std::function<void()> work;
  };

  static size_t slot_of(Loop::TimerId timer) { return timer & ((1U << kSlotBits) - 1); }
  [[nodiscard]] bool is_set(Loop::TimerId timer) const {
    return timer != 0 && slot_of(timer) < slots_.size() && slots_[slot_of(timer)].timer == timer;
  }

  std::vector<Slot> slots_;
  std::vector<size_t> free_;
  std::vector<Place> heap_;  // The first is set.
  uint64_t last_serial_ = 0;
};

}  // namespace tp::net
