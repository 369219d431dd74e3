#include "common/store/open.hpp"

#include <algorithm>

#include "common/store/agreeing_store.hpp"
#include "common/store/ballast.hpp"
#include "common/store/identity.hpp"
#include "common/store/keys.hpp"
#include "common/store/posix_store.hpp"
#include "common/store/s3_store.hpp"
#include "common/store/sharded_store.hpp"

namespace tp {
namespace {

constexpr std::string_view kShardsScheme = "shards://";
constexpr size_t kMaxShards = 64;

Result<std::unique_ptr<Store>> open_single(const std::string& location, StoreAge age,
                                           std::chrono::seconds throttling_limit) {
  if (location.starts_with(kS3Scheme)) {
    return parse_s3_location(location, process_environment)
        .map([&](S3Location bucket) {
          bucket.throttling_limit = throttling_limit;
          bucket.uses_witnesses = age == StoreAge::kMustExist;
          return make_s3_store(std::move(bucket));
        })
        .map(make_agreeing_store)
        .map([&](std::unique_ptr<Store> bucket) {
          return age == StoreAge::kMustExist ? keeping_identity(std::move(bucket)) : std::move(bucket);
        })
        .map(spending_ballast);
  }
  const size_t scheme_end = location.find("://");
  if (scheme_end < location.find('/')) {
    return fail(Code::kInvalid, "a store is a folder, s3://... or shards://... of those, not {}://...",
                location.substr(0, scheme_end));
  }
  return open_posix_store(location, age).map(spending_ballast);
}

Result<std::unique_ptr<Store>> open_shards(std::string_view list, StoreAge age,
                                           std::chrono::seconds throttling_limit) {
  const std::vector<std::string_view> locations = split_list(list, '|');
  if (locations.size() < 2 || locations.size() > kMaxShards) {
    return fail(Code::kInvalid, "shards:// needs 2 to {} stores with '|' between them, but has {}",
                kMaxShards, locations.size());
  }
  std::vector<Shard> shards;
  for (const std::string_view location : locations) {
    if (std::ranges::count(locations, location) > 1) {
      return fail(Code::kInvalid, "shard '{}' is listed twice", location);
    }
    auto store = open_single(std::string(location), age, throttling_limit);
    if (!store) return store;
    shards.push_back({std::string(location), std::move(*store)});
  }
  return open_sharded_store(std::move(shards));
}

}  // namespace

Result<std::unique_ptr<Store>> open_store(const std::string& location, StoreAge age,
                                          std::chrono::seconds throttling_limit) {
  if (location.starts_with(kShardsScheme))
    return open_shards(std::string_view(location).substr(kShardsScheme.size()), age, throttling_limit);
  auto store = open_single(location, age, throttling_limit);
  if (!store) return store;
  if (auto whole = check_not_a_shard(**store, location); !whole) return fail(whole.error());
  return store;
}

}  // namespace tp
