#include "helper/daemon/restart.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "common/base/spawn.hpp"
#include "common/pool/folder_lock.hpp"
#include "helper/daemon/stop_signals.hpp"

namespace tp {

void restart_process(std::string_view why) {
  spdlog::warn("{}; restarting", why);
  std::vector<std::string> words = command_of(getpid());
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });

  std::error_code unknown;
  // It is blocked in this thread, and so waits for the new program.
  if (StopSignals::has_arrived()) raise(SIGTERM);
  // Libraries may have left theirs inheritable. The lock on the helper's folder must stay.
  for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd", unknown)) {
    const int descriptor = std::stoi(open.path().filename());
    if (descriptor > STDERR_FILENO && open.is_socket(unknown)) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  execv(own_program().c_str(), arguments.data());
  spdlog::error("cannot restart: {}. Start a helper in its folder again",
                std::generic_category().message(errno));
  std::_Exit(1);
}

}  // namespace tp
