// What this process may use.
#pragma once

#include <chrono>
#include <cstdint>

namespace tp {

// The number of cores that this process may run on.
unsigned usable_cores();
// How long the calling thread has waited for a core, on average, each time that it ran since it last asked.
// So it tells of the cores that it may use, and of no others. Zero if the kernel does not say.
std::chrono::nanoseconds recent_wait_for_a_core();
uint64_t physical_memory_bytes();
// Raises the soft limit to the hard one, and returns it.
uint64_t raise_descriptor_limit();

}  // namespace tp
