// Joins the regions that meet across the ends of periodic axes. It moves each by whole periods to where it
// continues its neighbours, so that the centroid and the box of their union mean what they do elsewhere.
#pragma once

#include <deque>

#include "common/analysis/features/census.hpp"

namespace tp::analysis {

// Along a periodic axis, a box may reach almost a period past the end.
constexpr uint64_t kMaxPeriodCells = uint64_t{1} << 31;

// Two regions, or one twice, that touch through the two ends of an axis.
struct Seam {
  uint32_t at_start = 0;
  uint32_t at_end = 0;
  uint32_t axis = 0;
  bool operator==(const Seam&) const = default;
};

// Adds every union to the census. Its box starts in the domain, and may end past it. Along an axis that it
// goes all the way around, nothing is moved. The outcome does not depend on the order of either list.
void join_across_seams(const std::deque<Region>& regions, std::span<const Seam> seams, const Extent& shape,
                       Census& census);

}  // namespace tp::analysis
