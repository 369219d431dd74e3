// Running helpers remember steps that a restored store lacks: see helper/ledger/recent_digests.hpp.
#pragma once

#include <map>

#include "common/pool/pool_file.hpp"

namespace tp {

// Tells these helpers, given by id, that the store has been taken over. Fails unless each has answered or has
// ended. Blocks.
Result<> announce_take_over(const PoolFile& pool, const std::map<std::string, Address>& helpers);

}  // namespace tp
