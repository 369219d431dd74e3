#pragma once

#include "scene.hpp"

namespace tp::sim {

// One shard of several is slow, silent, full, failing or lost for good, or else the catalog is silent.
Task<> play_ill_shards(Scene& scene);

}  // namespace tp::sim
