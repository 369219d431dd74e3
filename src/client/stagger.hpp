// When a rank first calls in a large burst. No I/O.
//
// If all call at once, links drop packets for seconds, and the first commits are among them. Yet most ranks
// only join a queue. Runs take their turns in a fixed order, so a rank that queued for long in its last step
// spends a part of that time before it calls.
#pragma once

#include <algorithm>
#include <utility>

#include "env/loop.hpp"

namespace tp {

class Stagger {
 public:
  void note_queued(Duration held) { queued_ = std::max(queued_, held); }

  // For a new step. The delay is no part of the next step's measure, so it ends once the queues do.
  Duration take_delay(uint64_t random) {
    const Duration queued = std::exchange(queued_, 0ms);
    if (queued < kLeastQueued) return 0ms;
    return std::min(queued * 2 / 3, kMostDelay) * static_cast<int64_t>(25 + random % 76) / 100;
  }

 private:
  static constexpr Duration kLeastQueued = 1500ms;
  static constexpr Duration kMostDelay = 5s;

  Duration queued_{0};
};

}  // namespace tp
