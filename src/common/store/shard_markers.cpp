// Markers are written first shard first, and then the ready marker. Files are written only after that. So
// whoever reads in the opposite order can tell a set that is being marked from one that has lost a shard.
#include "common/store/shard_markers.hpp"

#include <future>

#include "common/format/envelope.hpp"
#include "common/store/keys.hpp"

namespace tp {
namespace {

constexpr const char* kReadyKey = ".shards-ready";  // On the first shard.

struct Marker {
  std::string set;  // Random, and the same on all shards of a store.
  uint64_t index = 0;
  uint64_t count = 0;
  MSGPACK_DEFINE(set, index, count)
};

Result<std::optional<Marker>> read_marker(Store& store, const char* key) {
  const auto bytes = store.read_all(key);
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  if (!bytes) return fail(bytes.error());
  return unwrap<Marker>(FileKind::kShardMarker, bytes->span());
}

Result<> check_marker(const Shard& shard, const Marker& found, const Marker& expected) {
  if (found.index != expected.index || found.count != expected.count) {
    return fail(Code::kInvalid,
                "the list of shards has changed: {} is shard {} of {}, but is listed as {} of {}",
                shard.location, found.index + 1, found.count, expected.index + 1, expected.count);
  }
  if (found.set != expected.set) {
    return fail(Code::kInvalid, "the list of shards has changed: {} belongs to another store than the rest",
                shard.location);
  }
  return {};
}

Result<bool> has_files(Store& store) {
  return store.list("").map([](const std::vector<StoreEntry>& entries) {
    return std::ranges::any_of(entries, [](const StoreEntry& entry) {
      return !entry.name.starts_with('.') && entry.name != "lost+found";
    });
  });
}

// Returns the marker that is there afterwards.
Result<Marker> claim(const Shard& shard, const char* key, const Marker& marker) {
  const auto created = shard.store->create(key, {wrap(FileKind::kShardMarker, marker)});
  if (!created) return fail(created.error());
  if (*created) return marker;
  const auto found = read_marker(*shard.store, key);
  if (!found) return fail(found.error());
  const std::optional<Marker>& existing = *found;
  if (!existing) return fail(Code::kUnavailable, "the marker of shard {} has vanished", shard.location);
  return *existing;
}

}  // namespace

Result<bool> inspect_shards(std::span<const Shard> shards) {
  const auto ready = read_marker(*shards.front().store, kReadyKey);
  if (!ready) return fail(ready.error());
  // Once the set is ready, the order of reading no longer matters.
  std::vector<std::future<Result<std::optional<Marker>>>> markers;
  markers.reserve(shards.size());
  for (const Shard& shard : shards) {
    markers.push_back(std::async(*ready ? kOnAThreadIfAny : std::launch::deferred, read_marker,
                                 std::ref(*shard.store), kShardMarker));
  }
  std::optional<Marker> later = *ready;  // Any marker that was written after that of the shard at hand.
  for (size_t index = shards.size(); index-- > 0;) {
    const Shard& shard = shards[index];
    const auto in_use = later ? Result<bool>(false) : has_files(*shard.store);
    if (!in_use) return fail(in_use.error());
    const auto found = markers[index].get();
    if (!found) return fail(found.error());
    if (const std::optional<Marker>& marker = *found) {
      const Marker expected{later.value_or(*marker).set, index, shards.size()};
      if (auto fits = check_marker(shard, *marker, expected); !fits) return fail(fits.error());
      later = marker;
    } else if (later) {
      return fail(Code::kInvalid,
                  "the list of shards has changed: {} is not part of this store, or was emptied",
                  shard.location);
    } else if (*in_use) {
      return fail(Code::kInvalid, "{} already has files, so it cannot become a shard", shard.location);
    }
  }
  return ready->has_value();
}

Result<> mark_shards(std::span<const Shard> shards) {
  Marker expected{random_name(), 0, shards.size()};
  for (const Shard& shard : shards) {
    const auto found = claim(shard, kShardMarker, expected);
    if (!found) return fail(found.error());
    if (expected.index == 0) expected.set = found->set;
    if (auto fits = check_marker(shard, *found, expected); !fits) return fits;
    ++expected.index;
  }
  return claim(shards.front(), kReadyKey, expected).map([](const Marker&) {});
}

Result<> check_not_a_shard(Store& store, const std::string& location) {
  const auto found = read_marker(store, kShardMarker);
  if (!found) return fail(found.error());
  const std::optional<Marker>& marker = *found;
  if (!marker) return {};
  return fail(Code::kInvalid, "{} is only shard {} of {}: list them all, as shards://FIRST|SECOND...",
              location, marker->index + 1, marker->count);
}

}  // namespace tp
