#pragma once

#include <map>
#include <unordered_map>

#include "env/loop.hpp"

namespace tp::net {

// Timers by due time, and then by age. Setting or cancelling one makes no system call.
class TimerQueue {
 public:
  Loop::TimerId add(Instant when, std::function<void()> work) {
    const Loop::TimerId timer = ++last_id_;
    index_[timer] = queue_.emplace_hint(queue_.end(), std::pair(when, timer), std::move(work));
    return timer;
  }

  // Returns the timer's work, or nothing if it is gone.
  std::function<void()> remove(Loop::TimerId timer) {
    const auto place = index_.extract(timer);
    return place.empty() ? nullptr : std::move(queue_.extract(place.mapped()).mapped());
  }

  std::function<void()> remove_first() { return remove(queue_.begin()->first.second); }
  [[nodiscard]] bool empty() const { return queue_.empty(); }
  [[nodiscard]] Instant first_due() const { return empty() ? Instant::max() : queue_.begin()->first.first; }

 private:
  using Queue = std::map<std::pair<Instant, Loop::TimerId>, std::function<void()>>;
  Queue queue_;
  std::unordered_map<Loop::TimerId, Queue::iterator> index_;
  Loop::TimerId last_id_ = 0;
};

}  // namespace tp::net
