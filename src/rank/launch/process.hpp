// What tells this process, and those that started it, from all others.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/env/loop.hpp"

namespace tp {

// For a file that outlasts exec: clear of the standard streams, which may be closed, and of scripts' numbers.
constexpr int kLeastKeptDescriptor = 64;

// A shell that takes commands from a terminal runs each in a process group of its own.
enum class Terminal : uint8_t { kNone, kShellsJob, kOther };

struct ProcessInfo {
  std::vector<std::string> arguments;
  uint64_t identity = 0;  // A hash of the machine's boot, the process's number and the moment of its start.
  Instant began;          // No earlier than that moment.
  uint32_t pid = 0;
  std::vector<std::string> environment;  // As it was at the start. Empty if it cannot be read.
  Terminal terminal = Terminal::kNone;
  uint64_t birth = 0;    // Differs among the processes of one boot.
  uint64_t stack = 0;    // Where it begins, which changes when the process runs another program.
  bool is_fork = false;  // It still runs its parent's program.
  // Only of this process: how many programs with this library it has run before the present one.
  uint32_t earlier_programs = 0;
};

// Random. A forked child gets another.
uint64_t process_token();

// The fields of the file `stat` in a folder such as "/proc/self/" that follow the program's name.
std::vector<std::string> stat_fields(const std::string& folder);

bool is_running(uint32_t pid, uint64_t birth);

// True if this process has a child that it has not yet waited for.
bool has_children();

// This process, its parent and so on, as far as /proc shows them.
std::vector<ProcessInfo> lineage();
// From now on a forked child has this process for its parent, even as an orphan, and a program that it runs
// next counts this one as an earlier program. Not beside other threads.
void pass_on_lineage();

// The text of /proc/self/cgroup.
std::string control_groups();

}  // namespace tp
