// One store over several independent ones. A hash of its key places each file, so even one step's packs
// spread over all of them.
#pragma once

#include "common/store/shard_markers.hpp"

namespace tp {

// Fails as inspect_shards() does. The first write marks an unused set.
Result<std::unique_ptr<Store>> open_sharded_store(std::vector<Shard> shards);

}  // namespace tp
