// The etcd and the store that a pool file names.
#pragma once

#include "common/pool/pool_file.hpp"
#include "common/store/open.hpp"
#include "helper/etcd/etcd_kv.hpp"

namespace tp {

EtcdConfig etcd_config(const PoolFile& pool);

// Succeeds if the store can be written, and creates files exclusively. Leaves its marker. Blocks.
Result<> check_store(const PoolFile& pool, StoreAge age);

// Succeeds if a store that a pool has used can be listed. Blocks.
Result<> check_store_is_there(const PoolFile& pool);

// For a helper: checks that it is the store of its folder, and then as check_store(), but on its catalog
// only.
Result<std::unique_ptr<Store>> open_checked_store(const PoolFile& pool, const std::filesystem::path& folder);

}  // namespace tp
