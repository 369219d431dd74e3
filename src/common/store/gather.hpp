// Releases up to 0.3.1 placed every file of a sharded store by its hash, so each shard was needed for
// everything. Such a store is read as it is, and takes writes once its small files are gathered in the
// catalog.
#pragma once

#include <string>

#include "common/base/result.hpp"

namespace tp {

// Whether the store takes no write until then. It blocks.
Result<bool> needs_gathering(const std::string& location);

// Returns how many files it has moved, which is none for any other store. No pool of an earlier release may
// be running on the store, and none can open it afterwards. The store reads whole at every point, and a call
// that was interrupted is finished by the next. It needs all shards, and blocks.
Result<uint64_t> gather_in_catalog(const std::string& location);

}  // namespace tp
