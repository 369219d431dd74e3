#pragma once

#include "common/pool/pool_file.hpp"

namespace tp {

// Returns at once unless the helper's folder has moved, and then once it is let in. Fails at SIGTERM.
Result<> wait_if_moved(const PoolFile& pool, const std::filesystem::path& folder, const std::string& id);

}  // namespace tp
