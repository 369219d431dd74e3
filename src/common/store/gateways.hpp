// Chooses among the gateways of one bucket: each in turn, but not those that failed lately. No I/O.
#pragma once

#include <chrono>
#include <optional>
#include <set>
#include <utility>
#include <vector>

namespace tp {

class Gateways {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr std::chrono::seconds kRest{30};

  Gateways(size_t count, size_t first) : failed_at_(count, kNever), next_(first % count) {}

  // Never one that the call has `tried`. If all the others have failed lately, the one that did longest ago.
  std::optional<size_t> choose(Time now, const std::set<size_t>& tried = {}) {
    std::optional<size_t> stalest;
    for (size_t looked = 0; looked < failed_at_.size(); ++looked) {
      const size_t gateway = std::exchange(next_, (next_ + 1) % failed_at_.size());
      if (tried.contains(gateway)) continue;
      if (failed_at_[gateway] == kNever) return gateway;
      if (now - failed_at_[gateway] >= kRest) {
        failed_at_[gateway] = now;  // One request finds out whether it is back, and the others stay away.
        return gateway;
      }
      if (!stalest || failed_at_[gateway] < failed_at_[*stalest]) stalest = gateway;
    }
    return stalest;
  }

  void report(size_t gateway, bool answered, Time now) { failed_at_[gateway] = answered ? kNever : now; }

 private:
  static constexpr Time kNever = Time::min();

  std::vector<Time> failed_at_;
  size_t next_;
};

}  // namespace tp
