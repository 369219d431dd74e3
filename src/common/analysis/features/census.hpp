// What is kept of regions that are known to be whole: totals, and the largest few.
#pragma once

#include "common/analysis/features/region.hpp"

namespace tp::analysis {

constexpr size_t kMaxListedRegions = 100;

// A total order, so that ties fall the same way whatever order the regions come in.
inline bool listed_before(const Region& a, const Region& b) {
  return a.cells != b.cells ? a.cells > b.cells : a < b;
}

struct Census {
  uint64_t count = 0;
  Region total;                 // The union of all of them.
  std::vector<Region> largest;  // In listed order.

  void add(const Region& region) {
    ++count;
    total.merge(region);
    consider(region);
  }

  void merge(const Census& other) {
    count += other.count;
    total.merge(other.total);
    for (const Region& region : other.largest) consider(region);
  }

 private:
  void consider(const Region& region) {
    if (largest.size() == kMaxListedRegions) {
      if (!listed_before(region, largest.back())) return;
      largest.pop_back();
    }
    largest.insert(std::ranges::upper_bound(largest, region, listed_before), region);
  }
};

}  // namespace tp::analysis
