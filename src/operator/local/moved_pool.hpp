// A local pool's folder that was moved to another disk or machine, or copied, while helpers had not drained.
#pragma once

#include "common/pool/pool_file.hpp"
#include "operator/local/pool_folder.hpp"

namespace tp::local {

// Call it before helpers start. A pool whose store has come along shares nothing with any other, and is taken
// over. Otherwise it is kConflict if all the helpers' folders have moved.
Result<> check_has_not_moved(const PoolFolder& folder);

// Lets in the moved folders that have no running helper, and returns their names.
Result<std::vector<std::string>> let_moved_folders_in(const PoolFolder& folder);

}  // namespace tp::local
