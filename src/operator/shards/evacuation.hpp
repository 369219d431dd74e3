#pragma once

#include "common/store/shard_set.hpp"
#include "operator/shards/changes.hpp"

namespace tp::shards {

// Copies the files of a sealed shard to its successors, and compares each copy with its original. It lists
// the shard again until it finds nothing to copy, since a user may rename a folder meanwhile. It blocks.
Result<Moved> evacuate(ShardSet& set, ShardId shard, const std::function<void(const Moved&)>& progress);

}  // namespace tp::shards
