// The process that `tidepool run` starts.
#pragma once

#include <string>
#include <system_error>
#include <vector>

#include "common/base/result.hpp"

namespace tp {

// Starts the command as a shell would, and blocks until it can give its status as waitpid() does. It has this
// process's streams, terminal and group, and gets the signals that a batch system or a user sends to this
// process alone. Not beside other threads.
tl::expected<int, std::error_code> run_to_end(std::vector<std::string> command);

// Runs the command in this process's place. It returns only if that fails.
std::error_code become(std::vector<std::string> command);

}  // namespace tp
