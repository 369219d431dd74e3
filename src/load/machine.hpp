// What this process may use.
#pragma once

#include <cstdint>

namespace tp::load {

uint64_t physical_memory_bytes();
// Raises the soft limit to the hard one, and returns it.
uint64_t raise_descriptor_limit();

}  // namespace tp::load
