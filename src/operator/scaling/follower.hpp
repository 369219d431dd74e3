// Keeps a running pool at the size that the policy asks for.
#pragma once

#include "operator/scaling/policy.hpp"
#include "operator/scaling/survey.hpp"

namespace tp::scaling {

Load load_of(const Survey& survey, const Activity& activity);

// Brings the pool to `size`, or asks for that. It may block, and is never called twice at once.
using Resize = std::function<Result<>(int size, const PoolStatus& pool)>;
// For a pool whose processes can be seen. Its size does not show that one has died: others may have joined.
struct Revival {
  std::function<bool()> is_needed = [] { return false; };
  std::function<Result<>()> run;  // It may block, and never runs beside a Resize.
};
// Sleeps for that long, unless it is time to stop, and then returns true.
using StopsWithin = std::function<bool(Duration)>;

// Calls `resize` on another thread when the size should change, and again now and then while the pool has
// another. Outlasts a pool that does not answer, and a `resize` that fails. Logs what it decides. Fails only
// if the pool refuses the key at the start.
Result<> follow(const std::filesystem::path& pool_file, const Limits& limits, const Resize& resize,
                const Revival& revival, const StopsWithin& stops_within);

}  // namespace tp::scaling
