// What this process may use.
#pragma once

#include <cstdint>

namespace tp {

// The number of cores that this process may run on.
unsigned usable_cores();
uint64_t physical_memory_bytes();
// Raises the soft limit to the hard one, and returns it.
uint64_t raise_descriptor_limit();

}  // namespace tp
