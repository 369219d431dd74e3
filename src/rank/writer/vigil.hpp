// Goes on showing that a launch lives, for a rank that has closed its connection between two outputs.
#pragma once

#include "rank/writer/connection.hpp"

namespace tp {

// On a thread and a connection of its own, until no machine can join the launch any more, or the process
// exits. It does nothing if the launch has a vigil, or no thread can be started.
void keep_vigil(const BegunLaunch& launch, const std::filesystem::path& path, const PoolFile& pool);

}  // namespace tp
