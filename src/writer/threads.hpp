// What this process's threads are doing, as far as Linux shows it.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

namespace tp {

// Those that might hand over a block without being woken by another. That leaves out this library's, those
// that MPI or another runtime has started for itself, and any in a wait with no timeout, as an idle worker
// is. Empty if /proc cannot be read.
std::optional<std::vector<pid_t>> active_threads();

// True if the main thread has ended, and so have all others but this library's. Empty if /proc cannot be
// read.
std::optional<bool> is_left_to_library();

}  // namespace tp
