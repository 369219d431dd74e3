// What this process may use.
#pragma once

#include <cstdint>

namespace tp {

// The number of cores that this process may run on.
unsigned usable_cores();
// False if all processes together have far more threads ready to run than the machine has cores.
bool has_cpu_to_spare();
uint64_t physical_memory_bytes();
// Raises the soft limit to the hard one, and returns it.
uint64_t raise_descriptor_limit();

}  // namespace tp
