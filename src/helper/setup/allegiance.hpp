// Whose blocks and votes a helper's folder holds: its pool's and its store's, until it has drained. To any
// other, its runs would seem to have been removed. These calls block.
#pragma once

#include "common/pool/pool_file.hpp"
#include "common/store/store.hpp"

namespace tp {

// kConflict if the folder has served another pool.
Result<> check_folders_pool(const std::filesystem::path& folder, const PoolFile& pool);
Result<> remember_pool(const std::filesystem::path& folder, const PoolFile& pool);

// kUnavailable if something else has taken the place of the folder's store. kConflict if `location` is a new
// one, and has another store.
Result<> check_folders_store(const std::filesystem::path& folder, const std::string& location, Store& store);
// True if `location` is a new one, and the store has not just come along with the folder.
Result<bool> has_store_moved(const std::filesystem::path& folder, const std::string& location);
// Stands for the id of its catalog, which gets one if need be.
Result<std::string> identify_store(Store& store);
Result<> remember_store(const std::filesystem::path& folder, const std::string& location,
                        const std::string& identity);

// What remember_store() has noted. kInvalid unless that was for a store at this location.
Result<std::string> recall_store(const std::filesystem::path& folder, const std::string& location);
// When that was noted, in ns since 1970. Nothing if it was not, or if the note is itself a copy.
std::optional<int64_t> recall_when(const std::filesystem::path& folder, const std::string& location);

// False only if the folder is known to hold nothing for any store.
bool serves_a_store(const std::filesystem::path& folder);
// For a folder that holds nothing any more.
Result<> release_folder(const std::filesystem::path& folder);

}  // namespace tp
