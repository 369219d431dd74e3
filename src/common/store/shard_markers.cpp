#include "common/store/shard_markers.hpp"

#include "common/format/envelope.hpp"
#include "common/store/exclusive.hpp"
#include "common/store/identity.hpp"

namespace tp {
namespace {

std::string role_of(const ShardMarker& marker) {
  if (marker.id == kCatalog) return "the catalog";
  if (marker.id >= marker.count) return fmt::format("the added shard with the id {}", marker.id);
  return fmt::format("shard {} of {}", marker.id + 1, marker.count);
}

}  // namespace

Result<std::optional<ShardMarker>> read_shard_marker(Store& shard, const char* key) {
  const Result<Buffer> bytes = shard.read_all(key);
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  if (!bytes) return fail(bytes.error());
  return unwrap<ShardMarker>(FileKind::kShardMarker, bytes->span());
}

Result<> put_shard_marker(Store& shard, const ShardMarker& marker, const char* key) {
  return shard.put(key, {wrap(FileKind::kShardMarker, marker)});
}

Result<ShardMarker> claim_shard(Store& shard, const ShardMarker& marker) {
  if (const Result<> exclusive = check_exclusive_create(shard); !exclusive) return fail(exclusive.error());
  if (const Result<std::string> id = settle_store_id(shard); !id) return fail(id.error());
  const Result<bool> created = shard.create(kShardMarker, {wrap(FileKind::kShardMarker, marker)});
  if (!created) return fail(created.error());
  if (*created) return marker;
  return read_shard_marker(shard).and_then(
      [](const std::optional<ShardMarker>& found) -> Result<ShardMarker> {
        if (!found) return fail(Code::kUnavailable, "a shard's marker has vanished");
        return *found;
      });
}

Result<> check_shard_marker(const std::string& location, const ShardMarker& found,
                            const ShardMarker& expected) {
  if (found.id != expected.id || found.count != expected.count) {
    return fail(Code::kInvalid, "the list of shards has changed: {} is {}, but is listed as {}", location,
                role_of(found), role_of(expected));
  }
  if (found.set != expected.set) {
    return fail(Code::kInvalid, "the list of shards has changed: {} belongs to another store than the rest",
                location);
  }
  return {};
}

void restore_shards_ids(Store& store) {
  const std::vector<Store*> parts = store.parts();
  std::ignore = store.overlap(parts.size() - 1, [&](size_t at) {
    Store& shard = *parts[at + 1];
    if (read_shard_marker(shard).value_or(std::nullopt)) std::ignore = settle_store_id(shard);
    return Result<>();
  });
}

Result<bool> has_visible_files(Store& store) {
  return store.list("").map([](const std::vector<StoreEntry>& entries) {
    return std::ranges::any_of(entries, [](const StoreEntry& entry) {
      return !entry.name.starts_with('.') && entry.name != "lost+found";
    });
  });
}

Result<> check_not_a_shard(Store& store, const std::string& location) {
  return read_shard_marker(store).and_then([&](const std::optional<ShardMarker>& marker) -> Result<> {
    if (!marker) return {};
    return fail(Code::kInvalid, "{} is only {}: list them all, as shards://FIRST|SECOND...", location,
                role_of(*marker));
  });
}

}  // namespace tp
