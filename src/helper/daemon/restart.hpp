#pragma once

#include <string_view>

namespace tp {

// Starts this program again in this process, as if it had been killed. If it was asked to stop, so is the new
// one.
[[noreturn]] void restart_process(std::string_view why);

}  // namespace tp
