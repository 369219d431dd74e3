// How long a helper's recent prepare rounds and copies took. A round crosses the same cores and links as a
// copy, but no disk, so the two tell a slow disk from a busy pool. No I/O.
#pragma once

#include <algorithm>

#include "env/loop.hpp"

namespace tp {

class Pace {
 public:
  void note_round(Duration took) { round_ += (took - round_) / 4; }
  void note_copy(Duration took) { copy_ += (std::min(took, kMostHedge) - copy_) / 16; }

  [[nodiscard]] bool waits_for_disks() const { return copy_ > std::max<Duration>(40ms, 4 * round_); }
  // How late a copy may be before another is sent. In a busy pool that would only add to the load.
  [[nodiscard]] Duration hedge_time() const {
    return std::clamp(std::max(3 * copy_, 8 * round_), kLeastHedge, kMostHedge);
  }
  // True if neither this helper's own disk, nor the pool, nor 32 such records on the link explain a copy's
  // time.
  [[nodiscard]] bool lags(Duration copy, Duration own_write, uint64_t bytes) const {
    return copy > 2 * own_write + 8 * round_ + 20ms + from_seconds(32 * static_cast<double>(bytes) / 1e8);
  }

 private:
  static constexpr Duration kLeastHedge = 120ms;
  static constexpr Duration kMostHedge = 500ms;

  Duration round_{0};
  Duration copy_ = 20ms;
};

}  // namespace tp
