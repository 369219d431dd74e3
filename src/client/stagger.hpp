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
  void note_queued(Duration held) {
    if (held >= kLeastQueued) spread_over(std::min(held * 2 / 3, kMostDelay));
  }
  // Before its first step a rank knows only how many blocks the new runs have. A small run is no part of
  // the flood, and passes the queues.
  void expect(uint64_t blocks, uint64_t own_blocks) {
    if (blocks >= kLeastExpected && own_blocks >= kLeastOwn)
      spread_over(kMostFirstDelay * static_cast<int64_t>(std::min(blocks, kMostExpected)) /
                  int64_t{kMostExpected});
  }

  // For a new step. The delay is no part of the next step's measure, so it ends once the queues do.
  Duration take_delay(uint64_t random) {
    return std::exchange(span_, 0ms) * static_cast<int64_t>(random % 101) / 100;
  }

 private:
  static constexpr Duration kLeastQueued = 1500ms;
  static constexpr Duration kMostDelay = 5s;
  static constexpr uint64_t kLeastExpected = 30'000;
  static constexpr uint64_t kLeastOwn = 200;
  static constexpr uint64_t kMostExpected = 80'000;
  static constexpr Duration kMostFirstDelay = 3s;

  void spread_over(Duration span) { span_ = std::max(span_, span); }

  Duration span_{0};
};

}  // namespace tp
