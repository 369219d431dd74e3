// How much longer a peer's message took than its quickest ones, from the sender's steady clock. The two
// clocks need not agree. No I/O.
#pragma once

#include <algorithm>
#include <map>

#include "env/loop.hpp"
#include "protocol/names.hpp"

namespace tp {

class Lateness {
 public:
  // `sent` is the time on the sender's clock.
  Duration measure(Incarnation sender, Duration sent, Instant now) {
    if (!quickest_.contains(sender))
      std::erase_if(quickest_, [&](const auto& item) { return now - item.second.heard > kMemory; });
    const Duration offset = now.time_since_epoch() - sent;
    Quickest& quickest = quickest_.try_emplace(sender, Quickest{offset, now}).first->second;
    quickest = {std::min(offset, quickest.offset + (now - quickest.heard) / kDrift), now};
    return offset - quickest.offset;
  }

 private:
  static constexpr int kDrift = 200;  // The clocks may part by one in so many.
  static constexpr Duration kMemory = 10min;

  struct Quickest {
    Duration offset;
    Instant heard;
  };
  std::map<Incarnation, Quickest> quickest_;
};

}  // namespace tp
