#include "helper/setup/allegiance.hpp"

#include <fmt/ranges.h>

#include "common/store/identity.hpp"
#include "common/store/keys.hpp"
#include "common/store/open.hpp"
#include "common/store/original.hpp"
#include "helper/setup/folder_notes.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

struct ServedPool {
  static constexpr const char* kFile = "pool";
  std::string id;    // Of its key and prefix.
  std::string etcd;  // Its endpoints and prefix.
  MSGPACK_DEFINE(id, etcd)
};

struct ServedStore {
  static constexpr const char* kFile = "store";
  std::string identity;
  std::string location;
  std::string folder;  // Where the helper's own was then.
  MSGPACK_DEFINE(identity, location, folder)
};

ServedPool note_of(const PoolFile& pool) {
  return {derive_pool_id(pool.credentials.key, pool.etcd_prefix),
          fmt::format("{} and prefix {}", fmt::join(pool.etcd_endpoints, ","), pool.etcd_prefix)};
}

Result<std::string> join_ids(Store& store, Result<std::string> (*id_of)(Store&)) {
  std::string ids;
  for (Store* part : store.parts()) {
    const Result<std::string> id = id_of(*part);
    if (!id) return fail(id.error());
    ids += *id + '|';
  }
  return ids;
}

// As when a local pool's folder is moved or copied.
bool went_with_folder(const ServedStore& served, const fs::path& folder, const std::string& location) {
  std::error_code unknown;
  const fs::path way = fs::weakly_canonical(served.location, unknown).lexically_relative(served.folder);
  return location.starts_with('/') && !way.empty() &&
         way == fs::weakly_canonical(location, unknown).lexically_relative(folder);
}

}  // namespace

// A pool may get a new key, or another etcd, but is not known again after both at once.
Result<> check_folders_pool(const fs::path& folder, const PoolFile& pool) {
  return read_note<ServedPool>(folder).and_then([&](const std::optional<ServedPool>& served) -> Result<> {
    const ServedPool given = note_of(pool);
    if (!served || served->id == given.id || served->etcd == given.etcd) return {};
    return fail(Code::kConflict,
                "{} may hold saved blocks of another pool, with etcd {}. Use that pool's file until its "
                "helper has drained",
                folder.string(), served->etcd);
  });
}

Result<> remember_pool(const fs::path& folder, const PoolFile& pool) {
  return check_folders_pool(folder, pool).and_then([&] { return write_note(folder, note_of(pool)); });
}

Result<> check_folders_store(const fs::path& folder, const std::string& location, Store& store) {
  const Result<std::optional<ServedStore>> note = read_note<ServedStore>(folder);
  if (!note) return fail(note.error());
  const std::optional<ServedStore>& served = *note;
  if (!served) return {};
  const Result<std::string> identity = join_ids(store, read_store_id);
  if (!identity) return fail(identity.error());
  const bool is_in_place = location == served->location;
  if (*identity != served->identity) {
    return fail(is_in_place ? Code::kUnavailable : Code::kConflict,
                "{} may hold saved blocks for another store, which was at {}. Its helper needs that one "
                "until it has drained",
                folder.string(), served->location);
  }
  if (is_in_place || went_with_folder(*served, folder, location)) return {};
  return has_original_at(store, served->location).and_then([&](bool is_copy) -> Result<> {
    if (!is_copy) return {};
    return fail(Code::kConflict,
                "it is a copy of {}, for which {} may hold saved blocks. Use that store, or move it away if "
                "the copy has all of it",
                served->location, folder.string());
  });
}

Result<std::string> identify_store(Store& store) { return join_ids(store, settle_store_id); }

Result<> remember_store(const fs::path& folder, const std::string& location, const std::string& identity) {
  return write_note(folder, ServedStore{identity, location, folder.string()});
}

Result<std::string> recall_store(const fs::path& folder, const std::string& location) {
  const Result<std::optional<ServedStore>> note = read_note<ServedStore>(folder);
  if (!note) return fail(note.error());
  const std::optional<ServedStore>& served = *note;
  if (served && served->location == location) return served->identity;
  return fail(Code::kInvalid, "{} is not the folder of a helper that holds anything for {}", folder.string(),
              location);
}

bool serves_a_store(const fs::path& folder) {
  std::error_code unknown;
  return fs::exists(folder / ServedStore::kFile, unknown) || unknown;
}

Result<> release_folder(const fs::path& folder) {
  return remove_note(folder / ServedPool::kFile).and_then([&] {
    return remove_note(folder / ServedStore::kFile);
  });
}

}  // namespace tp
