#include "common/base/spawn.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

namespace tp {
namespace {

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

}  // namespace

std::string own_program() {
  const std::filesystem::path link = "/proc/self/exe";
  std::error_code gone;
  const std::filesystem::path file = std::filesystem::read_symlink(link, gone);
  return std::filesystem::exists(file, gone) ? file : link;  // The file's path gives a process its name.
}

tl::expected<pid_t, std::error_code> spawn_child(std::vector<std::string> command, ChildSetup setup) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (setup.channel) posix_spawn_file_actions_adddup2(&actions, *setup.channel, kChildChannel);
  for (int stream = STDIN_FILENO; stream <= (setup.quiet ? STDERR_FILENO : STDIN_FILENO); ++stream) {
    posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, setup.channel ? kChildChannel + 1 : kChildChannel);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);

  pid_t pid = 0;
  const int error = posix_spawn(&pid, command[0].c_str(), &actions, &attributes, pointers_to(command).data(),
                                setup.environment ? pointers_to(*setup.environment).data() : environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return tl::unexpected(std::error_code(error, std::generic_category()));
  return pid;
}

}  // namespace tp
