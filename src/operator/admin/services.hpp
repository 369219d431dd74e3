// An operator's way to a pool's services.
#pragma once

#include <map>

#include "helper/setup/services.hpp"

namespace tp {

// Like read_pool_file(), but kDenied for a user's token.
Result<PoolFile> read_operator_file(const std::filesystem::path& path);

// Succeeds if etcd has a quorum and space, and lets the pool write. Blocks for about two seconds at most.
Result<> check_etcd(const PoolFile& pool);
Result<> check_prefix_is_free(const PoolFile& pool);

// Gives the pool this release's level. kConflict while it lists a helper of an earlier release. Blocks.
Result<> raise_level_in_etcd(const PoolFile& pool);

// Makes the file's store the pool's. kConflict while a helper that has not drained has another. Blocks.
Result<> name_store_in_etcd(const PoolFile& pool);
// Lets in the helpers that wait because their folders have moved, and returns their ids. Blocks.
Result<std::vector<std::string>> let_moved_helpers_in(const PoolFile& pool);

// Where the helpers that etcd lists can be reached, by their ids. Blocks.
Result<std::map<std::string, Address>> list_helpers_in_etcd(const PoolFile& pool, Duration patience);
// Only those addresses. None if it does not answer within a second, or the file
// is a token.
std::vector<Address> helpers_in_etcd(const PoolFile& pool);

}  // namespace tp
