// Helpers' folders, and what an earlier release has left in them. These calls block.
#pragma once

#include "operator/local/pool_folder.hpp"
#include "operator/local/waiting.hpp"
#include "operator/migrate/migrate.hpp"

namespace tp::local {

// `pool` is a pool file or its folder. A local pool's own helpers need not be among `folders`.
Result<> migrate_pool(const std::filesystem::path& pool, std::vector<std::filesystem::path> folders,
                      const migrate::Assurances& assured, const Progress& progress);

// Does nothing while any of its helpers runs. Its etcd must.
Result<> migrate_if_needed(const PoolFolder& folder, const Progress& progress);

}  // namespace tp::local
