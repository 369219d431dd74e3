// One store over several independent ones. A hash places each file of a step, so even one step's packs spread
// over all of them. It leaves the run's name out, so that a renamed run still reads. The first shard is the
// catalog: it has the other files of runs. Any further file is placed by the hash of its whole key.
#pragma once

#include "common/store/shard_markers.hpp"

namespace tp {

// Fails as inspect_shards() does. The first write marks an unused set.
Result<std::unique_ptr<Store>> open_sharded_store(std::vector<Shard> shards);

}  // namespace tp
