#include "common/store/step_listing.hpp"

#include <algorithm>

#include "common/store/keys.hpp"

namespace tp {
namespace {

Result<PartialListing> list_plainly(Store& store, const std::string& folder) {
  return store.list(folder).map(
      [](std::vector<StoreEntry>&& entries) { return PartialListing{std::move(entries)}; });
}

Result<PartialListing> list_some(Store& store, Shards& shards, const std::string& folder,
                                 const std::vector<ShardId>& ids) {
  const std::vector<ShardInfo> known = shards.known();
  std::vector<Result<std::vector<StoreEntry>>> listings(ids.size());
  const Result<> asked = store.overlap(ids.size(), [&](size_t at) -> Result<> {
    const ShardId id = ids[at];
    const ShardInfo shard = id < known.size() ? known[id] : ShardInfo{.has_catalog = id == kCatalog};
    listings[at] = shard.is_silent
                       ? fail(Code::kUnavailable, "shard {} did not answer when it was last asked", id)
                       : shards.list_on(id, folder);
    if (listings[at]) return {};
    const Code code = listings[at].error().code;
    if (code == Code::kNotFound) listings[at].emplace();  // The store has no such shard.
    if (listings[at] || (!shard.has_catalog && (code == Code::kUnavailable || code == Code::kTimeout)))
      return {};
    return fail(listings[at].error());
  });
  if (!asked) return fail(asked.error());
  PartialListing all;
  for (size_t at = 0; at < ids.size(); ++at) {
    if (listings[at]) {
      std::ranges::move(*listings[at], std::back_inserter(all.entries));
    } else {
      all.unlisted.insert(ids[at]);
      all.away = listings[at].error();
    }
  }
  tidy_listing(all.entries);
  return all;
}

}  // namespace

Result<PartialListing> list_answering(Store& store, const std::string& folder) {
  return store.shards().and_then([&](Shards* shards) -> Result<PartialListing> {
    if (shards == nullptr) return list_plainly(store, folder);
    if (const Result<> read = shards->refresh(); !read) return fail(read.error());
    const std::vector<ShardInfo> known = shards->known();
    std::vector<ShardId> ids;
    for (const ShardInfo& shard : known) {
      if (shard.state == ShardState::kActive || shard.state == ShardState::kRetiring) ids.push_back(shard.id);
    }
    if (std::ranges::none_of(known, &ShardInfo::has_catalog)) ids.push_back(kCatalog);
    return list_some(store, *shards, folder, ids);
  });
}

Result<PartialListing> list_beside(Store& store, const std::string& folder,
                                   std::span<const std::string> names) {
  return store.shards().and_then([&](Shards* shards) -> Result<PartialListing> {
    if (shards == nullptr) return list_plainly(store, folder);
    const auto list_homes = [&] {
      std::set<ShardId> homes;
      for (const std::string& name : names) homes.insert(shards->home_of(fmt::format("{}/{}", folder, name)));
      return list_some(store, *shards, folder, {homes.begin(), homes.end()});
    };
    Result<PartialListing> listing = list_homes();
    const auto is_listed = [&](const std::string& name) {
      return std::ranges::binary_search(listing->entries, name, {}, &StoreEntry::name);
    };
    if (!listing || std::ranges::all_of(names, is_listed)) return listing;
    // A shard may have been retired since the table was read.
    const std::vector<ShardInfo> before = shards->known();
    return shards->refresh().and_then([&] {
      const bool is_same =
          std::ranges::equal(before, shards->known(), {}, &ShardInfo::state, &ShardInfo::state);
      return is_same ? std::move(listing) : list_homes();
    });
  });
}

}  // namespace tp
