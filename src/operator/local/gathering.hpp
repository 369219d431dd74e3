#pragma once

#include "common/pool/pool_file.hpp"
#include "operator/local/waiting.hpp"

namespace tp::local {

// Gathers the small files of an earlier release's shards in the catalog, and does nothing to any other store.
// It refuses while a helper of the pool runs, which would go on writing by the hash. `path` is the pool's
// folder or file.
Result<> gather_store(const std::filesystem::path& path, const PoolFile& pool, const Progress& progress);
// The same before helpers start. It leaves other trouble with the store for them to report.
Result<> gather_if_needed(const std::filesystem::path& path, const PoolFile& pool, const Progress& progress);

}  // namespace tp::local
