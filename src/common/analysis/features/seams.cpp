#include "common/analysis/features/seams.hpp"

namespace tp::analysis {
namespace {

using Periods = std::array<int32_t, 3>;

struct Crossing {
  uint32_t from = 0;
  uint32_t to = 0;
  uint8_t axis = 0;
  bool forward = false;
};

// Regions that are joined to each other, and where each lies as seen from the first.
struct Unwrapped {
  std::vector<std::pair<uint32_t, Periods>> members;
  std::array<bool, 3> is_ring{};
};

Unwrapped unwrap_from(uint32_t first, std::span<const Crossing> crossings,
                      std::vector<std::optional<Periods>>& places) {
  Unwrapped found{{{first, places[first].emplace()}}};
  for (size_t next = 0; next < found.members.size(); ++next) {
    const auto [region, here] = found.members[next];
    for (const Crossing& crossing : std::ranges::equal_range(crossings, region, {}, &Crossing::from)) {
      Periods there = here;
      there[crossing.axis] += crossing.forward ? 1 : -1;
      std::optional<Periods>& known = places[crossing.to];
      if (!known) found.members.emplace_back(crossing.to, known.emplace(there));
      for (size_t axis = 0; axis < 3; ++axis) found.is_ring[axis] |= (*known)[axis] != there[axis];
    }
  }
  return found;
}

Region union_of(const Unwrapped& unwrapped, const std::deque<Region>& regions, const Extent& shape) {
  Region all;
  for (const auto& [region, place] : unwrapped.members) all.merge(regions[region]);
  for (size_t axis = 0; axis < 3; ++axis) {
    if (unwrapped.is_ring[axis]) continue;
    int32_t lowest = 0;
    for (const auto& [region, place] : unwrapped.members) lowest = std::min(lowest, place[axis]);
    uint64_t first = UINT64_MAX;
    uint64_t last = 0;
    for (const auto& [region, place] : unwrapped.members) {
      const uint64_t shift = (place[axis] - lowest) * shape[axis];
      all.index_sums[axis] += shift * regions[region].cells;
      first = std::min(first, shift + regions[region].first[axis]);
      last = std::max(last, shift + regions[region].last[axis]);
    }
    const bool spans_all = last - first + 1 >= shape[axis];
    all.first[axis] = spans_all ? 0 : first;
    all.last[axis] = spans_all ? shape[axis] - 1 : last;
  }
  return all;
}

}  // namespace

void join_across_seams(const std::deque<Region>& regions, std::span<const Seam> seams, const Extent& shape,
                       Census& census) {
  std::vector<Crossing> crossings;
  crossings.reserve(2 * seams.size());
  for (const Seam& seam : seams) {
    crossings.push_back({seam.at_end, seam.at_start, static_cast<uint8_t>(seam.axis), true});
    crossings.push_back({seam.at_start, seam.at_end, static_cast<uint8_t>(seam.axis), false});
  }
  std::ranges::sort(crossings, {}, &Crossing::from);
  std::vector<std::optional<Periods>> places(regions.size());
  for (uint32_t region = 0; region < regions.size(); ++region) {
    if (!places[region]) census.add(union_of(unwrap_from(region, crossings, places), regions, shape));
  }
}

}  // namespace tp::analysis
