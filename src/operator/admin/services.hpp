// The two services that a pool stands on.
#pragma once

#include "common/pool/pool_file.hpp"
#include "common/store/open.hpp"
#include "helper/etcd/etcd_kv.hpp"

namespace tp {

// Like read_pool_file(), but kDenied for a user's token.
Result<PoolFile> read_operator_file(const std::filesystem::path& path);

EtcdConfig etcd_config(const PoolFile& pool);

// Succeeds if etcd has a quorum and space, and lets the pool write. Blocks for about two seconds at most.
Result<> check_etcd(const PoolFile& pool);

// Where the helpers that etcd lists can be reached. None if it does not answer within a second, or the file
// is a token.
std::vector<Address> helpers_in_etcd(const PoolFile& pool);

// Succeeds if the store can be written, and creates files exclusively. Leaves its marker. Blocks.
Result<> check_store(const PoolFile& pool, StoreAge age);

// Succeeds if a store that a pool has used can be listed. Blocks.
Result<> check_store_is_there(const PoolFile& pool);

// For a helper: checks the same, but on one shard only. The store checks any other before it relies on it.
Result<std::unique_ptr<Store>> open_checked_store(const PoolFile& pool);

}  // namespace tp
