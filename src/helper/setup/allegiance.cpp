#include "helper/setup/allegiance.hpp"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include "common/store/identity.hpp"
#include "common/store/keys.hpp"
#include "common/store/open.hpp"
#include "helper/setup/earlier_holdings.hpp"
#include "helper/setup/file_stamp.hpp"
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

// Earlier releases noted the ids of the other shards after it.
std::string as_identity(const std::string& id) { return id + '|'; }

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
  const Result<std::string> identity = read_store_id(*store.parts().front()).map(as_identity);
  if (!identity) return fail(identity.error());
  const bool is_in_place = location == served->location;
  if (!served->identity.starts_with(*identity)) {
    return fail(is_in_place ? Code::kUnavailable : Code::kConflict,
                "{} may hold saved blocks for another store, which was at {}. Its helper needs that one "
                "until it has drained",
                folder.string(), served->location);
  }
  return {};
}

Result<bool> has_store_moved(const fs::path& folder, const std::string& location) {
  return read_note<ServedStore>(folder).map([&](const std::optional<ServedStore>& served) {
    return served && served->location != location && !went_with_folder(*served, folder, location);
  });
}

Result<std::string> identify_store(Store& store) {
  return settle_store_id(*store.parts().front()).map(as_identity);
}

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

std::optional<int64_t> recall_when(const fs::path& folder, const std::string& location) {
  const fs::path note = folder / ServedStore::kFile;
  struct stat status {};
  if (!recall_store(folder, location) || ::stat(note.c_str(), &status) != 0) return std::nullopt;
  const int64_t written_ns = status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
  if (stamp_of(note).value_or(FileStamp()).birth_ns > written_ns) return std::nullopt;
  return written_ns;
}

bool serves_a_store(const fs::path& folder) {
  std::error_code unknown;
  return fs::exists(folder / ServedStore::kFile, unknown) || unknown;
}

Result<> release_folder(const fs::path& folder) {
  return remove_note(folder / ServedPool::kFile)
      .and_then([&] { return remove_note(folder / ServedStore::kFile); })
      .and_then([&] { return forget_earlier_runs(folder); });
}

}  // namespace tp
