#pragma once

#include <filesystem>

#include "common/base/result.hpp"

namespace tp::local {

// kDenied if helpers run in the pool's folder and refuse this program, as those of another release do. To
// start or restart helpers beside them would split the pool. Blocks.
Result<> check_not_refused(const std::filesystem::path& dir);

}  // namespace tp::local
