#include "common/store/open.hpp"

#include <algorithm>

#include "common/store/agreeing_store.hpp"
#include "common/store/ballast.hpp"
#include "common/store/identity.hpp"
#include "common/store/open_shards.hpp"
#include "common/store/posix_store.hpp"
#include "common/store/s3_store.hpp"
#include "common/store/sharded_store.hpp"
#include "common/store/watched_mount.hpp"

namespace tp {
namespace {

Result<std::unique_ptr<Store>> open_single(const std::string& location, StoreAge age,
                                           std::chrono::seconds throttling_limit, ShardUse use) {
  if (location.starts_with(kS3Scheme)) {
    const bool is_brief = use == ShardUse::kGlance || use == ShardUse::kLastCall;
    return parse_s3_location(location, process_environment)
        .map([&](S3Location bucket) {
          bucket.uses_witnesses = age == StoreAge::kMustExist;
          if (is_brief) {
            bucket.silence_limit = std::min<std::chrono::milliseconds>(
                bucket.silence_limit, std::chrono::seconds(use == ShardUse::kGlance ? 1 : 5));
          } else {
            bucket.throttling_limit = throttling_limit;
          }
          return make_s3_store(std::move(bucket));
        })
        .map(make_agreeing_store)
        .map([&](std::unique_ptr<Store> bucket) {
          const bool keeps_identity = age == StoreAge::kMustExist && !is_brief;
          return keeps_identity ? keeping_identity(std::move(bucket)) : std::move(bucket);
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

}  // namespace

Result<std::shared_ptr<ShardSet>> open_shard_set(const std::string& location, StoreAge age,
                                                 std::chrono::seconds throttling_limit, ShardUse use) {
  const OpenShard open = [=](const std::string& place, ShardUse wanted) {
    return open_single(place, age, throttling_limit, wanted == ShardUse::kShard ? use : wanted);
  };
  const bool is_helper = age == StoreAge::kMustExist;
  const OpenShard open_watched = [=](const std::string& place, ShardUse wanted) {
    if (!is_helper || wanted != ShardUse::kShard || !place.starts_with('/')) return open(place, wanted);
    return Result<std::unique_ptr<Store>>(
        watching_mount(place, std::make_unique<ShardLink>(place, open, wanted)));
  };
  return parse_shard_list(location).and_then(
      [&](ShardList&& list) { return ShardSet::open(std::move(list), open_watched, is_helper); });
}

Result<std::unique_ptr<Store>> open_new_shard(const std::string& location) {
  return open_single(location, StoreAge::kMayBeNew, {}, ShardUse::kShard);
}

Result<std::unique_ptr<Store>> open_store(const std::string& location, StoreAge age,
                                          std::chrono::seconds throttling_limit) {
  if (location.starts_with(kShardsScheme)) {
    const Result<std::shared_ptr<ShardSet>> set = open_shard_set(location, age, throttling_limit);
    // A helper must not take blocks that it cannot store.
    if (set && age == StoreAge::kMustExist && (*set)->view()->stage == ShardView::Stage::kEarlier)
      return fail(ungathered_error());
    return set.map(make_sharded_store);
  }
  auto store = open_single(location, age, throttling_limit, ShardUse::kCatalog);
  if (!store) return store;
  if (auto whole = check_not_a_shard(**store, location); !whole) return fail(whole.error());
  return store;
}

}  // namespace tp
