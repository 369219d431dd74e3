// Chooses among the gateways of one bucket: each in turn, but not those that failed lately. No I/O.
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>
#include <vector>

namespace tp {

class Gateways {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr std::chrono::seconds kRest{30};

  Gateways(size_t count, size_t first) : failed_at_(count, kNever), next_(first % count) {}

  // If all have failed lately, the one that failed longest ago.
  size_t choose(Time now) {
    for (size_t tried = 0; tried < failed_at_.size(); ++tried) {
      const size_t gateway = std::exchange(next_, (next_ + 1) % failed_at_.size());
      if (failed_at_[gateway] == kNever) return gateway;
      if (now - failed_at_[gateway] < kRest) continue;
      failed_at_[gateway] = now;  // One request finds out whether it is back, and the others stay away.
      return gateway;
    }
    return static_cast<size_t>(std::ranges::min_element(failed_at_) - failed_at_.begin());
  }

  void report(size_t gateway, bool answered, Time now) { failed_at_[gateway] = answered ? kNever : now; }

 private:
  static constexpr Time kNever = Time::min();

  std::vector<Time> failed_at_;
  size_t next_;
};

}  // namespace tp
