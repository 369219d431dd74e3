// How many blocks a helper works on at once. Too many streams fill the network's queues, and every commit
// waits in them. So the limit follows the time of the ledger's prepare round, which crosses the same queues
// and no disk. No I/O.
#pragma once

#include <algorithm>
#include <cmath>

#include "env/loop.hpp"

namespace tp {

class BlockLimit {
 public:
  [[nodiscard]] size_t blocks(Instant now) const {
    return now < rests_until_ ? 0 : static_cast<size_t>(std::max(limit_, 1.0));
  }
  // A limit under one block is a rest after each.
  [[nodiscard]] Instant rests_until() const { return rests_until_; }

  // Each burst starts low: its first moments, when every rank calls at once, are the worst. The helpers of a
  // machine share its link and cores and all grow together, so the more they are, the more gently.
  void note_offer(Instant now, size_t helpers_on_machine) {
    share_ = kFewHelpers / std::max(kFewHelpers, static_cast<double>(helpers_on_machine));
    if (now - last_round_ < kRest) return;
    limit_ = std::clamp(limit_, 1.0, std::max(kFirst * std::sqrt(share_), 1.0));
    probing_ = true;
  }

  // A limit that holds no offer back has not been tried, and does not grow.
  void note_round(Instant began, Instant now, bool offers_wait) {
    const Duration took = now - began;
    if (took > kTarget && began >= lowered_) {  // Rounds that began earlier tell of the old limit.
      const double kept = std::clamp(to_seconds(kTarget) / to_seconds(took), 0.4, 0.7);
      limit_ = std::max({limit_ * kept, share_, kLeast});
      lowered_ = now;
      probing_ = false;
    } else if (took <= kTarget && offers_wait) {
      limit_ = std::min(limit_ + std::sqrt(share_) / (probing_ ? 1 : std::max(limit_, 1.0)), kMost);
    }
    if (limit_ < 1)
      rests_until_ = now + std::min(from_seconds(to_seconds(took) * (1 / limit_ - 1)), kLongestRest);
    last_round_ = std::max(now, rests_until_);
  }

 private:
  static constexpr Duration kTarget = 150ms;
  static constexpr Duration kRest = 1s;
  static constexpr Duration kLongestRest = 750ms;
  static constexpr double kFewHelpers = 8;
  static constexpr double kLeast = 0.25;
  static constexpr double kFirst = 4;
  static constexpr double kMost = 32;

  double share_ = 1;
  double limit_ = kFirst;
  bool probing_ = true;
  Instant last_round_;
  Instant lowered_;
  Instant rests_until_;
};

}  // namespace tp
