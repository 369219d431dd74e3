// Lets a helper with a low limit take many small blocks at once, and then rest until its average is back at
// the limit. The blocks of a wave share their syncs and messages, which are most of what they cost. No I/O.
#pragma once

#include <algorithm>

#include "stage/block_limit.hpp"

namespace tp {

class Waves {
 public:
  // Call it whenever the blocks in hand may have changed, even while the limit allows no waves. Gives the
  // rest that is due before the next wave.
  Duration rest(Instant now, size_t in_hand, const BlockLimit& limit) {
    const double excess = static_cast<double>(in_hand_) / limit.average() - 1;
    rest_ = std::clamp(rest_ + from_seconds(excess * to_seconds(std::min(now - counted_, 1h + 0ns))), 0ns,
                       kLongestRest);
    counted_ = now;
    in_hand_ = limit.wave() > 0 ? in_hand : 0;  // Without waves the limit itself holds blocks back.
    return limit.wave() > 0 && rest_ > kLeastRest ? rest_ : 0ms;
  }

 private:
  static constexpr Duration kLeastRest = 10ms;  // So that a wave does not end while it is being granted.
  static constexpr Duration kLongestRest = 2s;

  size_t in_hand_ = 0;
  Instant counted_;
  Duration rest_{0};
};

}  // namespace tp
