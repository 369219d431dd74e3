#pragma once

#include "scene.hpp"

namespace tp::sim {

// One shard of several is slow, silent, full, failing, retired or lost for good. Or else the catalog is
// silent, or one helper's own mount of the store hangs.
Task<> play_ill_shards(Scene& scene);

}  // namespace tp::sim
