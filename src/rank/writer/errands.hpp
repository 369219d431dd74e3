// What a writer has to tell the pool for the sake of other programs. It does so in the background, and again
// until it has been heard, so that no send waits for it. No I/O.
#pragma once

#include <algorithm>
#include <functional>
#include <list>

#include "common/env/loop.hpp"

namespace tp {

class Errands {
 public:
  // It calls its argument once, on any thread, with whether the errand is done.
  using Attempt = std::function<void(std::function<void(bool)>)>;
  struct Errand {
    Attempt attempt;
    Instant added;
    Instant due;  // Never, during an attempt.
  };
  using Handle = std::list<Errand>::iterator;

  void add(Attempt attempt, Instant now) { errands_.push_back({std::move(attempt), now, now}); }
  [[nodiscard]] Instant next_due() const {
    return errands_.empty() ? Instant::max() : std::ranges::min_element(errands_, {}, &Errand::due)->due;
  }
  Handle begin_attempt() {
    const auto next = std::ranges::min_element(errands_, {}, &Errand::due);
    next->due = Instant::max();
    return next;
  }
  void end_attempt(Handle errand, bool is_done, Instant now) {
    errand->due = now + std::clamp<Duration>(now - errand->added, kLeastPause, kMostPause);
    if (is_done) errands_.erase(errand);
  }
  // Until when a connection that closes waits for them. An outage of the store must not keep a job from
  // ending.
  [[nodiscard]] Instant awaited_until() const {
    return errands_.empty() ? Instant::min() : errands_.back().added + kLongestWait;
  }

 private:
  static constexpr Duration kLeastPause = 20ms;
  static constexpr Duration kMostPause = 10s;
  static constexpr Duration kLongestWait = 3s;

  std::list<Errand> errands_;
};

}  // namespace tp
