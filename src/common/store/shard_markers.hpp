// Each shard holds a marker that names its store and its id. So a changed list of shards, an emptied bucket
// or a bare mount point is refused, instead of being read as a store with files missing. These calls block.
#pragma once

#include "common/base/serial.hpp"
#include "common/store/shards.hpp"

namespace tp {

constexpr const char* kShardMarker = ".shard";
// A second marker on the first shard, which only stores of earlier releases have, until they are gathered.
constexpr const char* kEarlierSetMarker = ".shards-ready";

struct ShardMarker {
  std::string set;     // As in the table.
  uint64_t id = 0;     // kCatalog for a catalog that is no shard.
  uint64_t count = 0;  // Of the store's first shards.
  std::string catalog;
  bool is_sealed = false;  // Its files are being copied, and any later one will be missed.
  std::string added_at;    // Where `shards add` was to find it.
  MSGPACK_DEFINE(set, id, count, catalog, is_sealed, added_at)
  // Earlier releases would look for every file by its hash, so they must refuse it.
  [[nodiscard]] static uint16_t format_version() { return 2; }
};

Result<std::optional<ShardMarker>> read_shard_marker(Store& shard, const char* key = kShardMarker);
Result<> put_shard_marker(Store& shard, const ShardMarker& marker, const char* key = kShardMarker);
// Creates it and the shard's id, if the shard does that exclusively. Returns the marker that is there
// afterwards, which may be another.
Result<ShardMarker> claim_shard(Store& shard, const ShardMarker& marker);
// kInvalid unless they are of one store and one id.
Result<> check_shard_marker(const std::string& location, const ShardMarker& found,
                            const ShardMarker& expected);

// Gives a new id to each shard that has lost its own, but shows by its marker that it is no bare mount point.
// One that is away is passed over. The store must have been opened as one that may be new.
void restore_shards_ids(Store& store);

// Whether it has anything but hidden files.
Result<bool> has_visible_files(Store& store);
// kInvalid if a store that is opened by itself is a part of a larger one.
Result<> check_not_a_shard(Store& store, const std::string& location);

}  // namespace tp
