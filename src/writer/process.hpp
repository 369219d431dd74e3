// What tells this process, and those that started it, from all others.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "env/loop.hpp"

namespace tp {

struct ProcessInfo {
  std::vector<std::string> arguments;
  uint64_t identity = 0;  // A hash of the machine's boot, the process's number and the moment of its start.
  Instant began;          // No earlier than that moment.
};

// Random. A forked child gets another.
uint64_t process_token();

// This process, its parent and so on, as far as /proc shows them.
std::vector<ProcessInfo> lineage();

}  // namespace tp
