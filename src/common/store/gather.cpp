// The order: shut earlier releases out, copy, create the table, delete what was copied, and remove the
// earlier set's marker. Readers go by the hash until the table is there, and by the catalog from then on.
#include "common/store/gather.hpp"

#include <set>

#include "common/store/ballast.hpp"
#include "common/store/identity.hpp"
#include "common/store/keys.hpp"
#include "common/store/open_shards.hpp"
#include "common/store/posix_access.hpp"

namespace tp {
namespace {

constexpr size_t kFilesAtOnce = 8;
using enum ShardView::Stage;
using OnFile = std::function<Result<>(const std::string& key)>;

// What each shard has of its own, what is in the making, and packs.
bool stays(const std::string& folder, const StoreEntry& entry, const std::string& key) {
  const std::string& name = entry.name;
  if (folder.empty() &&
      (!entry.is_folder || name == kBallastFolder || name == kPrivateMarks || name == "lost+found"))
    return true;
  return name == ".keep" || name == ".unsynced" || name.starts_with(".tmp-") ||
         name.starts_with(".ballots-") || depth_in_steps(key) != StepsDepth::kElsewhere;
}

Result<> for_each_small_file(Store& shard, const std::string& folder, const OnFile& on_file) {
  const Result<std::vector<StoreEntry>> entries = shard.list(folder);
  if (!entries) return fail(entries.error());
  std::vector<std::string> files;
  for (const StoreEntry& entry : *entries) {
    const std::string key = folder.empty() ? entry.name : folder + '/' + entry.name;
    if (stays(folder, entry, key)) continue;
    if (!entry.is_folder) {
      files.push_back(key);
    } else if (Result<> done = for_each_small_file(shard, key, on_file); !done) {
      return done;
    }
  }
  return for_each_in_parallel(files.size(), kFilesAtOnce, [&](size_t at) { return on_file(files[at]); });
}

// Nothing if it is absent.
Result<std::optional<std::string>> text_of(Store& store, const std::string& key) {
  const Result<Buffer> bytes = store.read_all(key);
  if (!bytes && bytes.error().code == Code::kNotFound) return std::nullopt;
  return bytes.map([](const Buffer& read) { return std::optional(std::string(read.text())); });
}

// The catalog may have a stray under the key, which was never read. Or a download may have changed the bytes.
// So the copy is compared with another read of the original. Nothing is replaced once the table is there.
Result<> copy_file(ShardSet& set, Store& shard, const std::string& key, bool is_its_home) {
  constexpr int kMostTries = 4;
  for (int tries = 0; tries < kMostTries; ++tries) {
    const Result<std::optional<std::string>> original = text_of(shard, key);
    const Result<std::optional<std::string>> copy = original ? text_of(set.catalog(), key) : original;
    if (!copy) return fail(copy.error());
    const std::optional<std::string>& text = *original;
    if (!text || *copy == text || (*copy && !is_its_home)) return {};
    if (Result<> read = set.refresh(); !read || set.view()->stage == kTabled) return read;
    const Buffers contents{Buffer(*text)};
    Result<> written =
        *copy ? set.catalog().put(key, contents) : set.catalog().create(key, contents).map([](bool) {});
    if (!written) return written;
  }
  return fail(Code::kUnavailable, "{} keeps changing; is a pool of an earlier release still running?", key);
}

// It lists twice, since a server may lack its volume for a moment. Adds to `folders` those of the files.
Result<> copy_files_of(ShardSet& set, const ShardView& view, ShardId id, std::set<std::string>& folders) {
  Store& shard = *view.links[id];
  std::set<std::string> seen;
  std::mutex mutex;
  const auto copy_if_new = [&](const std::string& key) {
    std::unique_lock lock(mutex);
    if (!seen.insert(key).second) return Result<>();
    folders.insert(folder_of(key));
    lock.unlock();
    return copy_file(set, shard, key, hashed_shard(key, view.table.first_count) == id);
  };
  const auto pass = [&] {
    return for_each_small_file(shard, "", copy_if_new).and_then([&] { return set.check_gateways(view, id); });
  };
  return set.check_gateways(view, id).and_then(pass).and_then(pass);
}

Result<> copy_files(ShardSet& set, const ShardView& view) {
  Result<> done = set.check_gateways(view, 0).and_then(
      [&] { return put_shard_marker(set.catalog(), view.marker_of(0), kEarlierSetMarker); });
  std::set<std::string> folders;
  for (ShardId id = 1; done && id < view.links.size(); ++id) done = copy_files_of(set, view, id, folders);
  // A call that was interrupted may have left a copy that is not yet durable.
  for (const std::string& folder : folders) {
    if (done) done = set.catalog().sync(folder);
  }
  return done.and_then([&] { return create_shard_table(set.catalog(), 0, view.table); }).and_then([&](bool) {
    return set.refresh();
  });
}

// A file that the catalog has otherwise by now is never read again, and stays.
Result<uint64_t> remove_originals(ShardSet& set, const ShardView& view) {
  std::atomic<uint64_t> moved = 0;
  Result<> done;
  for (const ShardId id : view.with_files()) {
    if (!done || id >= view.table.first_count) break;
    Store& shard = *view.links[id];
    const auto remove_if_copied = [&](const std::string& key) -> Result<> {
      const Result<std::optional<std::string>> original = text_of(shard, key);
      const Result<std::optional<std::string>> copy = original ? text_of(set.catalog(), key) : original;
      if (!copy) return fail(copy.error());
      return *copy && *copy == *original ? shard.remove(key).map([&] { ++moved; }) : Result<>();
    };
    done = set.is_sealed(view, id).and_then([&](bool is_sealed) -> Result<> {
      if (const Result<std::string> its_id = settle_store_id(shard); !its_id) return fail(its_id.error());
      return (id == 0 ? Result<>() : for_each_small_file(shard, "", remove_if_copied)).and_then([&] {
        return is_sealed ? Result<>() : put_shard_marker(shard, view.marker_of(id));
      });
    });
  }
  return done.and_then([&] { return set.catalog().remove(kEarlierSetMarker); }).map([&] {
    return moved.load();
  });
}

// Null if there is nothing to do.
Result<std::shared_ptr<ShardSet>> open_ungathered(const std::string& location) {
  if (!location.starts_with(kShardsScheme)) return nullptr;
  return open_shard_set(location, StoreAge::kMustExist, std::chrono::minutes(2))
      .and_then([](const std::shared_ptr<ShardSet>& set) {
        return read_shard_marker(set->catalog(), kEarlierSetMarker)
            .map([&](const std::optional<ShardMarker>& marker) { return marker ? set : nullptr; });
      });
}

}  // namespace

Result<bool> needs_gathering(const std::string& location) {
  return open_ungathered(location).map(
      [](const std::shared_ptr<ShardSet>& set) { return set && set->view()->stage == kEarlier; });
}

Result<uint64_t> gather_in_catalog(const std::string& location) {
  return open_ungathered(location).and_then([](const std::shared_ptr<ShardSet>& set) -> Result<uint64_t> {
    if (!set) return 0;
    const std::shared_ptr<const ShardView> view = set->view();
    return (view->stage == kEarlier ? copy_files(*set, *view) : Result<>())
        .and_then([&] { return set->ready_to_write(); })
        .and_then([&] { return remove_originals(*set, *set->view()); });
  });
}

}  // namespace tp
