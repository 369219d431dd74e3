#include "helper/setup/store_counter.hpp"

#include "common/format/layout.hpp"
#include "common/store/identity.hpp"
#include "common/store/keys.hpp"
#include "common/store/marker.hpp"
#include "common/store/open.hpp"
#include "common/store/results.hpp"
#include "common/store/shard_markers.hpp"
#include "common/store/store_root.hpp"
#include "common/store/take_overs.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/earlier_holdings.hpp"
#include "helper/setup/folder_notes.hpp"
#include "helper/setup/noted_count.hpp"
#include "helper/setup/twins.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

struct StoredCount {
  std::string pool;
  std::string identity;
  MSGPACK_DEFINE(pool, identity)
};

// The store's count may be higher than the noted one, if the folder is on an old disk.
Result<uint64_t> read_count(Store& store, const NotedCount& noted) {
  const Result<bool> is_same = has_file(store, noted.key());
  if (is_same != false) return is_same.map([&](bool /*it_is*/) { return noted.count; });
  return list_suffixes(store, kCounters, noted.name).map([](const std::set<std::string>& counts) {
    return counts.empty() ? 0 : layout::number_in(*counts.rbegin()).value_or(0);
  });
}

// In ns since 1970, or 0 if its medium does not tell.
Result<int64_t> birth_of_marker(Store& part) {
  if (part.root() != nullptr)
    return stamp_in(part, kStoreMarker).map([](FileStamp stamp) { return stamp.birth_ns; });
  return part.marker_unix_ms().map([](std::optional<int64_t> ms) { return ms.value_or(0) * 1'000'000; });
}

// Release 0.3.1 noted its store once it had seen every marker, so one that is younger than the note is a
// copy.
Result<bool> is_older_than_its_note(const fs::path& folder, const PoolFile& pool, Store& store) {
  const std::optional<int64_t> noted_ns = recall_when(folder, pool.store);
  if (!noted_ns || !has_noted_earlier_runs(folder)) return true;
  const std::vector<Store*> parts = store.parts();
  for (Store* part : parts) {
    const Result<int64_t> birth_ns = birth_of_marker(*part);
    if (!birth_ns && part == parts.front()) return fail(birth_ns.error());  // A shard may be away.
    if (birth_ns.value_or(0) > *noted_ns) return false;
  }
  return true;
}

Result<bool> shows_count(const fs::path& folder, const PoolFile& pool, Store& store,
                         const NotedCount& noted) {
  if (noted.count == 0) {
    const Result<bool> has_moved = has_store_moved(folder, pool.store);
    if (has_moved != false) return has_moved.map(std::logical_not());
    const Result<bool> has_runs = has_earlier_runs(folder, store);
    return has_runs == true ? is_older_than_its_note(folder, pool, store) : has_runs;
  }
  const Result<uint64_t> count = read_count(store, noted);
  if (!count || *count != noted.count) return count.map([&](uint64_t found) { return found > noted.count; });
  return stamp_in(store, noted.key()).map([&](FileStamp stamp) { return stamp.may_be(noted.stamp); });
}

// That of any count of this pool, or with no `pool` of any. Empty if there is none.
Result<std::string> recall_identity(Store& store, const std::string& pool) {
  const Result<std::vector<StoreEntry>> files = store.list(kCounters);
  if (!files) return fail(files.error());
  for (const StoreEntry& file : *files) {
    if (!file.is_file_ending("")) continue;
    const Result<StoredCount> count =
        store.read_all(fmt::format("{}/{}", kCounters, file.name)).and_then([](const Buffer& bytes) {
          return unwrap<StoredCount>(FileKind::kStoreCount, bytes.span());
        });
    if (!count && !is_damage(count.error())) return fail(count.error());
    if (count && (pool.empty() || count->pool == pool)) return count->identity;
  }
  return std::string();
}

Result<bool> put_id(Store& store, const std::string& identity, bool replaces) {
  Store& catalog = *store.parts().front();
  const std::string noted = identity.substr(0, identity.find('|'));
  const Result<std::string> id = read_store_id(catalog);
  if (!id) return fail(id.error());
  if (noted.empty() || *id == noted || (!id->empty() && !replaces)) return false;
  return catalog.put(kStoreMarker, {Buffer(std::string(noted))}).map([] { return true; });
}

// Nothing in the store shows that it is this pool's, so an id that it has stays.
Result<bool> put_marker_back_from(const PoolFile& pool, const fs::path& folder) {
  const Result<std::string> identity = recall_store(folder, pool.store);
  if (!identity) return fail(identity.error());
  const Result<std::unique_ptr<Store>> store = open_store(pool.store, StoreAge::kMayBeNew);
  if (!store) return fail(store.error());
  const Result<std::vector<StoreEntry>> files = (*store)->list("");
  if (!files) return fail(files.error());
  const auto is_a_pools = [](const StoreEntry& file) {
    return file.name == ".unfinished" || file.name == ".ballast";
  };
  if (std::ranges::none_of(*files, is_a_pools))
    return fail(Code::kUnavailable, "no pool has used {}; is it mounted?", pool.store);
  return put_id(**store, *identity, false);
}

}  // namespace

std::string id_of_pool(const PoolFile& pool) {
  return derive_pool_id(pool.credentials.key, pool.etcd_prefix);
}

Result<std::set<std::string>> list_suffixes(Store& store, const char* folder, const std::string& stem) {
  return store.list(folder).map([&](const std::vector<StoreEntry>& files) {
    std::set<std::string> suffixes;
    for (const StoreEntry& file : files) {
      if (file.is_file_ending("") && file.name.starts_with(stem + '-'))
        suffixes.insert(file.name.substr(stem.size() + 1));
    }
    return suffixes;
  });
}

Result<std::set<std::string>> list_take_overs(Store& store, const PoolFile& pool) {
  return list_suffixes(store, kTakeOvers, id_of_pool(pool));
}

Result<FileStamp> stamp_in(Store& store, const std::string& key) {
  return store.parts().front()->root().and_then(
      [&](const StoreRoot* root) { return root != nullptr ? stamp_of(root->path() / key) : FileStamp(); });
}

Result<bool> is_there(const CountFile& file, Store& store) {
  if (store.parts().front()->root() == nullptr) return has_file(store, file.key);
  const Result<FileStamp> stamp = stamp_in(store, file.key);
  return stamp && stamp->may_be(file.stamp);
}

Result<bool> has_count(const fs::path& folder, const PoolFile& pool, Store& store) {
  if (!serves_a_store(folder)) {
    if (const Result<> removed = remove_note(folder / NotedCount::kFile); !removed)
      return fail(removed.error());
  }
  const Result<std::optional<NotedCount>> note = read_note<NotedCount>(folder);
  if (!note) return fail(note.error());
  const NotedCount noted = note->value_or(NotedCount());
  if (Result<bool> shows = shows_count(folder, pool, store, noted); shows != false) return shows;
  return list_take_overs(store, pool).map([&](const std::set<std::string>& take_overs) {
    return !std::ranges::includes(noted.take_overs, take_overs);
  });
}

Error older_copy_error(const fs::path& folder, const PoolFile& pool) {
  constexpr const char* kOrElse = "or go on with this one by `tidepool take-over`";
  if (has_store_moved(folder, pool.store).value_or(false)) {
    return {
        Code::kConflict,
        fmt::format("nothing shows that it is the store that {} holds blocks for, so it is a copy of that "
                    "and may be older. Use that store, {}",
                    folder.string(), kOrElse)};
  }
  if (has_noted_earlier_runs(folder)) {
    return {Code::kUnavailable,
            fmt::format(
                "the store lacks a run or a published step that an earlier release has noted in {}, or was "
                "made since, so it may be another or an older copy. Use that release's store, {}",
                folder.string(), kOrElse)};
  }
  return {Code::kUnavailable,
          fmt::format("the store is an older copy of the one that {} holds blocks for. Put that one back, {}",
                      folder.string(), kOrElse)};
}

Result<> check_count(const fs::path& folder, const PoolFile& pool, Store& store) {
  return has_count(folder, pool, store).and_then([&](bool has) {
    return has ? Result<>() : fail(older_copy_error(folder, pool));
  });
}

Result<> advance_count(const fs::path& folder, const PoolFile& pool, Store& store,
                       const std::string& identity, const std::function<void(CountFile)>& on_raised) {
  if (!serves_a_store(folder)) return {};
  const Result<std::optional<NotedCount>> note = read_note<NotedCount>(folder);
  if (!note) return fail(note.error());
  NotedCount last = note->value_or(NotedCount());
  NotedCount next = last;
  const Result<uint64_t> count = *note ? read_count(store, last) : 0;
  if (!count) return fail(count.error());
  Result<std::set<std::string>> take_overs = list_take_overs(store, pool);
  if (!take_overs) return fail(take_overs.error());
  next.take_overs.merge(*take_overs);
  next.count = std::max(last.count, *count) + 1;
  next.mounting = mounting_of(folder).value_or("");
  const bool is_taken_over = next.take_overs != last.take_overs;
  if (*count > last.count) last.stamp = {};
  last.count = is_taken_over ? *count : next.count - 1;
  // A copy that has taken the store's place since the last look must not be left with a higher count.
  const auto check_is_same = [&]() -> Result<> {
    const Result<bool> is_same =
        is_taken_over || last.count == 0 ? true : is_there({last.key(), last.stamp}, store);
    if (is_same == true) return {};
    return store.remove(next.key()).and_then([] {
      return Result<>(fail(Code::kUnavailable, "it is a copy"));
    });
  };
  // Every writer of a key writes the same, and none is written again once it has been noted.
  return store.put(next.key(), {wrap(FileKind::kStoreCount, StoredCount{id_of_pool(pool), identity})})
      .and_then([&] { return stamp_in(store, next.key()); })
      .map([&](FileStamp stamp) { next.stamp = stamp; })
      .and_then(check_is_same)
      .and_then([&] { return write_note(folder, next); })
      .map([&] {
        on_raised({next.key(), next.stamp, is_taken_over && note->has_value()});
      })
      .and_then([&] { return forget_earlier_runs(folder); })
      .and_then([&] { return last.count > 0 ? store.remove(last.key()) : Result<>(); });
}

Result<> check_marker_is_not_lost(Store& store) {
  const Result<std::string> id = read_store_id(*store.parts().front());
  if (!id) return fail(id.error());
  const Result<std::string> former = id->empty() ? recall_identity(store, "") : std::string();
  if (!former) return fail(former.error());
  if (former->empty()) return {};
  return fail(Code::kUnavailable, "it has lost its id, which was in {}; {}", kStoreMarker, kMarkerAdvice);
}

Result<bool> put_marker_back(const PoolFile& pool, bool replaces) {
  const Result<std::unique_ptr<Store>> store = open_store(pool.store, StoreAge::kMayBeNew);
  if (!store) return fail(store.error());
  restore_shards_ids(**store);
  const Result<std::string> identity = recall_identity(**store, id_of_pool(pool));
  if (!identity) return fail(identity.error());
  return put_id(**store, *identity, replaces);
}

Result<bool> take_over_store(const PoolFile& pool, const fs::path& helper_folder) {
  const Result<bool> is_put =
      helper_folder.empty() ? put_marker_back(pool, true) : put_marker_back_from(pool, helper_folder);
  if (!is_put) return is_put;
  return open_store(pool.store, StoreAge::kMustExist)
      .and_then([&](const std::unique_ptr<Store>& store) {
        return check_marker_is_not_lost(*store)
            .and_then([&] { return mark_store(*store); })
            .and_then([&] {
              return store->put(fmt::format("{}/{}-{}", kTakeOvers, id_of_pool(pool), random_name()), {});
            })
            .map([&] { return *is_put; });
      })
      .map_error([&](Error error) {
        if (helper_folder.empty() && error.message.find(kMarkerAdvice) != std::string::npos) {
          error.message = fmt::format(
              "{} lacks its marker, and no count there shows its id; is it mounted? If so, give "
              "--helper-folder with the folder of a helper that has not drained. If all have drained, "
              "create an empty {} in it",
              pool.store, kStoreMarker);
        }
        return error;
      });
}

}  // namespace tp
