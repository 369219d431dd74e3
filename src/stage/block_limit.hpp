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

  // Each burst starts low: its first moments, when every rank calls at once, are the worst.
  void note_offer(Instant now) {
    if (now - last_round_ < kRest) return;
    limit_ = std::min(limit_, kFirst);
    probing_ = true;
  }

  void note_round(Instant began, Instant now) {
    last_round_ = now;
    if (now - began <= kTarget) {
      limit_ = std::min(limit_ + (probing_ ? 1 : 1 / limit_), kMost);
    } else if (began >= lowered_) {  // Rounds that began earlier tell of the old limit.
      limit_ = std::max(limit_ * 0.7, kLeast);
      lowered_ = now;
      probing_ = false;
    }
  }

 private:
  static constexpr Duration kTarget = 150ms;
  static constexpr Duration kRest = 1s;
  static constexpr double kLeast = 1;
  static constexpr double kFirst = 4;
  static constexpr double kMost = 32;

  double limit_ = kFirst;
  bool probing_ = true;
  Instant last_round_;
  Instant lowered_;
};

}  // namespace tp
