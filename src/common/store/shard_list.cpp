#include "common/store/shard_list.hpp"

#include <algorithm>
#include <filesystem>

#include "common/store/keys.hpp"

namespace tp {

Result<std::string> normal_location(std::string_view location) {
  if (location.empty()) return fail(Code::kInvalid, "the location of a shard is empty");
  if (location.find('|') != std::string_view::npos || location.starts_with(kShardsScheme))
    return fail(Code::kInvalid, "a shard is one folder or bucket, with no '|' in its location: {}", location);
  if (location.find("://") < location.find('/')) return std::string(location);
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(location, error).lexically_normal();
  if (error) return fail(Code::kInvalid, "cannot use '{}' as a store: {}", location, error.message());
  return (path.has_filename() ? path : path.parent_path()).string();
}

Result<ShardList> parse_shard_list(std::string_view location) {
  if (!location.starts_with(kShardsScheme)) {
    return fail(Code::kInvalid,
                "{} is not a store of shards, which is made with --store 'shards://FIRST|SECOND...'",
                location);
  }
  ShardList list;
  for (std::string_view item : split_list(location.substr(kShardsScheme.size()), '|')) {
    const bool is_catalog = item.starts_with(kCatalogPrefix);
    if (is_catalog) item.remove_prefix(kCatalogPrefix.size());
    Result<std::string> place = normal_location(item);
    if (!place) return fail(place.error());
    if (is_catalog && !list.catalog.empty()) return fail(Code::kInvalid, "shards:// names two catalogs");
    if (!is_catalog && std::ranges::count(list.shards, *place) > 0)
      return fail(Code::kInvalid, "shard '{}' is listed twice", item);
    (is_catalog ? list.catalog : list.shards.emplace_back()) = std::move(*place);
    if (list.shards.size() > kMostShardIds) break;
  }
  if (!list.shards.empty() && list.catalog == list.shards.front()) list.catalog.clear();
  if (std::ranges::count(list.shards, list.catalog) > 0)
    return fail(Code::kInvalid, "{} can have the catalog only as the first shard: list it first",
                list.catalog);
  if (list.shards.size() < (list.catalog.empty() ? 2 : 1) || list.shards.size() > kMostShardIds) {
    return fail(Code::kInvalid, "shards:// needs 2 to {} stores with '|' between them, but has {}",
                kMostShards, list.shards.size());
  }
  return list;
}

}  // namespace tp
