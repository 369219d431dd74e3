// Starting and draining a local pool's helpers: up to 128 at once, and fewer in a larger pool.
#pragma once

#include "operator/local/pool_folder.hpp"
#include "operator/local/waiting.hpp"

namespace tp::local {

// All start etcd again if it dies. They give up when no helper has got any further for `patience`, and name
// those that have not got there.

// Starts those that are not running, each in its old folder if it has one, and returns when they serve. One
// that is paused or draining is not waited for.
Result<> start_helpers(PoolFolder& folder, const std::vector<int>& numbers, Duration patience,
                       const Progress& progress);

// Restarts those that run with other options than the folder's settings have, in their folders. One at a
// time, which the pool bears as it bears a crash. A drain would need the store, or room on other helpers.
Result<> apply_helper_options(PoolFolder& folder, const std::vector<int>& numbers, Duration patience,
                              const Progress& progress);

// Drains them, and deletes the folder of each that finishes. One that is paused is resumed, and one that dies
// is started again.
Result<> drain_helpers(PoolFolder& folder, const std::vector<int>& numbers, Duration patience,
                       const Progress& progress);

}  // namespace tp::local
