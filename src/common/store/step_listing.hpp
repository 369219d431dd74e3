// Listings under a run's steps/ that go on while a shard is away. In a folder or one bucket they are plain
// listings. These calls block.
#pragma once

#include <set>

#include "common/store/shards.hpp"

namespace tp {

struct PartialListing {
  std::vector<StoreEntry> entries;  // Sorted by name.
  std::set<ShardId> unlisted;       // Nothing is known of their files.
  std::optional<Error> away;        // Why, for one of those.
};

// Of all shards that answer. One that is known to be silent is not asked. It fails if the catalog does.
Result<PartialListing> list_answering(Store& store, const std::string& folder);
// The same, of only the shards that have these files of the folder.
Result<PartialListing> list_beside(Store& store, const std::string& folder,
                                   std::span<const std::string> names);

}  // namespace tp
