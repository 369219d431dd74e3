// The process of a shared uplink.
#pragma once

#include <filesystem>

#include "common/base/result.hpp"
#include "common/env/loop.hpp"

namespace tp {

// Serves the listening socket that it was started with, until its last rank has gone. The process that was
// started ends at once, and leaves that to a child which is nobody's to reap.
Result<> run_uplink_process(const std::filesystem::path& pool_path, Duration view_delay);

}  // namespace tp
