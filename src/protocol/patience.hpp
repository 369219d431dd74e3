// How late a helper's word may be before others act on its silence.
//
// Every suspicion costs the pool a connection, and in a large burst thousands have the same suspicion at
// once. So the larger the burst, the more of the 2 s is spent on waiting.
#pragma once

#include <algorithm>

#include "env/loop.hpp"

namespace tp {

constexpr Duration kLeastPatience = 150ms;
constexpr Duration kMostUsualPatience = 500ms;  // Up to this, a paused helper is left well within 2 s.

// How long one helper may keep a block, from its first offer until STAGED, once the rest of the pool is free.
// That leaves a commit the time to get past the same helper.
constexpr Duration kBudget = 2 * kMostUsualPatience;

// Above this, one block or call for each helper can fill a machine's link.
constexpr size_t kLargestSmallPool = 64;

// A run with fewer blocks in a step is no part of a flood, and need not wait for one.
constexpr uint64_t kLeastCrowdingRun = 200;

// How long poor links need for the messages of so many blocks, whatever their size, with room for a resize.
// A pool on one machine is taken to have its ranks there too.
inline Duration links_need(uint64_t blocks, size_t machines) {
  if (machines < 2) return 0ms;
  return 600us * static_cast<int64_t>(std::min<uint64_t>(blocks / machines, 1'000'000));
}

// True if the machines that are left need much longer, which one machine's failure never causes.
inline bool are_far_fewer(size_t machines, size_t before) {
  return machines > 1 && machines + 1 < before && 3 * machines <= 2 * before;
}

// For a burst of `crowd` blocks on each of so many helpers.
inline Duration usual_patience(uint64_t crowd, uint64_t helpers) {
  const auto blocks = static_cast<int64_t>(std::min<uint64_t>(crowd, 1'000'000));
  const Duration each = std::max<Duration>(1ms, 20us * static_cast<int64_t>(helpers));
  return std::clamp(each * blocks, kLeastPatience, kMostUsualPatience);
}

// How long to put off what is not urgent, so that it does not add to a large burst. 0 for a small one.
inline Duration leisure_for(Duration patience) { return 6 * (patience - kLeastPatience); }

}  // namespace tp
