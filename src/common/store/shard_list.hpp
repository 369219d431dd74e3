// The location of a sharded store: "shards://LOCATION|LOCATION...[|catalog=LOCATION]".
#pragma once

#include <string>
#include <vector>

#include "common/base/result.hpp"

namespace tp {

constexpr std::string_view kShardsScheme = "shards://";
constexpr std::string_view kCatalogPrefix = "catalog=";
constexpr size_t kMostShards = 64;  // That have files at one time.
constexpr size_t kMostShardIds = 1024;

struct ShardList {
  std::vector<std::string> shards;  // By id. Those that were added later may be left out.
  std::string catalog;              // Empty unless it is named, and is not the first shard.
};

// Folders get their full paths, so that one place has one text. It asks no store.
Result<ShardList> parse_shard_list(std::string_view location);
Result<std::string> normal_location(std::string_view location);

}  // namespace tp
