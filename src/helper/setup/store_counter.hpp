// An old copy of a store has its id, and may be at its place: after a restore, or under a mount that is away.
// A helper would give it the only copies of blocks, and take the runs that it lacks for removed. So each
// helper keeps a rising count in the store, and notes it in its folder, in a folder store with the stamp of
// that file. A store that lacks the very file is such a copy, and only the operator can say that the pool is
// to go on with it. These calls block.
//
//   .pools/counters/FOLDER-COUNT    [pool, the store's id]; FOLDER is drawn by a helper's folder
//   .pools/take-overs/POOL-RANDOM   (empty)
#pragma once

#include <set>

#include "common/pool/pool_file.hpp"
#include "common/store/store.hpp"
#include "helper/setup/file_stamp.hpp"

namespace tp {

std::string id_of_pool(const PoolFile& pool);
// What follows `stem` and a dash, in the names of the folder's files.
Result<std::set<std::string>> list_suffixes(Store& store, const char* folder, const std::string& stem);
Result<std::set<std::string>> list_take_overs(Store& store, const PoolFile& pool);
// Empty in a bucket.
Result<FileStamp> stamp_in(Store& store, const std::string& key);

struct CountFile {
  std::string key;
  FileStamp stamp;
  bool follows_a_take_over = false;  // There has been one since the last count.
};

// One look. False is no proof of a copy, since the count may have risen: ask has_count().
Result<bool> is_there(const CountFile& file, Store& store);

// False if the store lacks the count that the folder has noted, and has not been taken over since. A folder
// that holds nothing for any store forgets its count. One that has noted none, as those of earlier releases,
// takes only a store that is where it was and has all that its journals
// name.
Result<bool> has_count(const std::filesystem::path& folder, const PoolFile& pool, Store& store);
// kConflict if the pool file names a new location, and otherwise kUnavailable.
Error older_copy_error(const std::filesystem::path& folder, const PoolFile& pool);
// The same, but with that error for false.
Result<> check_count(const std::filesystem::path& folder, const PoolFile& pool, Store& store);
// Raises it, first in the store, and tells `on_raised` before the last one goes. Call it only after
// check_count(). `identity` is from identify_store().
Result<> advance_count(const std::filesystem::path& folder, const PoolFile& pool, Store& store,
                       const std::string& identity, const std::function<void(CountFile)>& on_raised);

// kUnavailable if the store has lost its id, which helpers' folders may still name. It must not get a new
// one.
Result<> check_marker_is_not_lost(Store& store);
// Puts back the id that this pool's counts show, where the store has none or, with `replaces`, another. True
// if it did.
Result<bool> put_marker_back(const PoolFile& pool, bool replaces);

// The operator's word that the store, as it is now, is the pool's. True if that put its marker back.
// Earlier releases left no counts, so the id can also come from a `helper_folder`.
Result<bool> take_over_store(const PoolFile& pool, const std::filesystem::path& helper_folder);

}  // namespace tp
