// Each shard holds a marker with its place in the set, so that a changed list of shards is refused instead of
// being read as a store with files missing.
#pragma once

#include "common/store/store.hpp"

namespace tp {

constexpr const char* kShardMarker = ".shard";

struct Shard {
  std::string location;
  std::unique_ptr<Store> store;
};

// True if the set is fully marked, false if it is still unused. kInvalid if these are not the shards that
// were marked, in that order, or if an unmarked one has files. Writes nothing.
Result<bool> inspect_shards(std::span<const Shard> shards);

// Marks an unused set. Any number of processes may do so at once, or finish what a dead one began.
Result<> mark_shards(std::span<const Shard> shards);

// kInvalid if a store that is opened by itself is a shard of a larger one.
Result<> check_not_a_shard(Store& store, const std::string& location);

}  // namespace tp
