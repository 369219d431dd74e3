// The rules for a pool's level, which common/env/wire_version.hpp defines.
#pragma once

#include "helper/node/directory.hpp"

namespace tp {

// kConflict, with the remedy, if a helper of this release must stay out of a pool of that level.
Result<> check_level(uint8_t level);

// The entry that gives the pool this release's level. `known` is the level in the operator's pool file.
// kConflict if the pool is past it, or lists a helper of an earlier release: one that is silent may hold the
// only copy of a block, and could never start again.
Result<LevelEntry> plan_raise(const Directory& pool, uint8_t known);

}  // namespace tp
