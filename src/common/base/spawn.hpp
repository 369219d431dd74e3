// Starts a program that this process will wait for.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "common/base/result.hpp"

namespace tp {

// Beyond this, a child has a process group of its own, default signals, /dev/null as its input and none of
// this process's descriptors.
struct ChildSetup {
  std::optional<std::vector<std::string>> environment;  // NAME=VALUE. By default, this process's.
  bool quiet = false;          // Standard output and error go to /dev/null, and not to this process's.
  std::optional<int> channel;  // Becomes the child's kChildChannel.
};

constexpr int kChildChannel = 3;

// A path by which this process, or its child, can run this very program, even if its file has been replaced.
std::string own_program();

// `command` starts with the program's path.
tl::expected<pid_t, std::error_code> spawn_child(std::vector<std::string> command, ChildSetup setup = {});

}  // namespace tp
