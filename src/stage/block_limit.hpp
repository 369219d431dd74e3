// How many blocks a helper works on at once. Too many streams fill the network's queues, and every commit
// waits in them. So the limit follows the time of the ledger's prepare round, which crosses the same queues
// and no disk. No I/O.
#pragma once

#include <algorithm>

#include "env/loop.hpp"

namespace tp {

class BlockLimit {
 public:
  [[nodiscard]] size_t blocks() const { return static_cast<size_t>(limit_); }

  void note_round(Instant began, Instant now) {
    if (now - began <= kTarget) {
      limit_ = std::min(limit_ + 1 / limit_, kMost);
    } else if (began >= lowered_) {  // Rounds that began earlier tell of the old limit.
      limit_ = std::max(limit_ * 0.75, kLeast);
      lowered_ = now;
    }
  }

 private:
  static constexpr Duration kTarget = 150ms;
  // Not lower, since the delay may come from waiting ranks, and only finished blocks make those fewer.
  static constexpr double kLeast = 12;
  static constexpr double kMost = 32;

  double limit_ = 24;
  Instant lowered_;
};

}  // namespace tp
