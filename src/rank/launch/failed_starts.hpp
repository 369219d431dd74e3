// A rank's script may start its solver again after a failure. If the first attempt never opened the run, the
// pool cannot tell the second from it. So a program that a rank's script has started leaves a file as it
// loads the library, and removes it if it exits with 0. The files of dead programs count the rank's failed
// starts, and ranks that differ in that number get different runs.
#pragma once

#include <cstdint>

namespace tp {

// As the library loads.
void note_start();
// This program has opened a run, so the pool knows of it. Its failure counts only beside one that the pool
// has not heard of.
void note_opening();
// Of this rank, before this program was loaded.
uint32_t failed_starts();

}  // namespace tp
