// For the commands that work on a store's shards themselves. open.cpp has the definitions.
#pragma once

#include "common/store/open.hpp"
#include "common/store/shard_set.hpp"

namespace tp {

// As open_store(). With kGlance, every call on a shard gives up after a second of silence.
Result<std::shared_ptr<ShardSet>> open_shard_set(const std::string& location, StoreAge age,
                                                 std::chrono::seconds throttling_limit = {},
                                                 ShardUse use = ShardUse::kShard);
// A folder or bucket that is to become a shard.
Result<std::unique_ptr<Store>> open_new_shard(const std::string& location);

}  // namespace tp
