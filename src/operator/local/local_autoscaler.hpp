// The process that resizes a local pool with its load.
#pragma once

#include "operator/local/pool_folder.hpp"

namespace tp::local {

// Replaces the one that runs with one that follows the folder's settings, or with none if they set no limits.
Result<> restart_autoscaler(const PoolFolder& folder);

// It may be in the middle of a resize, which the next command finishes.
void stop_autoscaler(const PoolFolder& folder);

// These two are for the autoscaler. The second brings the pool back to its latest size.
bool has_a_dead_process(const PoolFolder& folder);
Result<> revive(const std::filesystem::path& dir);

}  // namespace tp::local
