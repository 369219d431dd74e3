// How well its partners protect something that this helper holds. It takes one partner, in a failure domain
// of its own, for each failure that the pool is to bear.
#pragma once

#include "helper/hold/presence.hpp"

namespace tp {

struct Cover {
  enum class Lack : uint8_t {
    kNothing,  // Or a partner is being asked.
    kDomain,   // It has enough, but some share a failure domain, although the pool has another.
    kCopy,
  };
  Lack lack = Lack::kNothing;
  Holders partners;  // Those that count: a further copy must be apart from them.
  size_t disks = 0;  // Of all that are there.
};

Cover cover_by(const Holders& partners, const Node& node, Presence& presence);
// The same, if they were all there.
Cover best_cover_by(Holders partners, const Node& node);

}  // namespace tp
