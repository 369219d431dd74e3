#include "operator/local/process.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "helper/setup/helper_folder.hpp"
#include "operator/local/waiting.hpp"

namespace tp::local {

namespace fs = std::filesystem;

void signal_if(pid_t pid, int signal, const std::function<bool()>& is_meant) {
  // The handle pins the process, so the pid cannot pass to another between the look and the signal.
  const int handle = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (is_meant())
    handle >= 0 ? syscall(SYS_pidfd_send_signal, handle, signal, nullptr, 0) : kill(pid, signal);
  if (handle >= 0) close(handle);
}

void signal_holder(const fs::path& folder, int signal) {
  const std::optional<pid_t> pid = folder_holder(folder);
  if (!pid || *pid <= 0) return;  // A holder in another pid namespace has no number here.
  signal_if(*pid, signal, [&] { return lock_holder(folder / kLockName) == pid; });
}

void resume_holder(const fs::path& folder) {
  const std::optional<pid_t> pid = folder_holder(folder);
  if (!pid || !is_paused(*pid)) return;
  // The phase is read last, so that a stop at the exit is never paired with an earlier phase.
  if (is_stopped_by_signal(*pid) || inspect_helper_folder(folder).phase != HelperPhase::kDrained)
    signal_holder(folder, SIGCONT);
}

void kill_holders(const std::vector<fs::path>& folders) {
  for (const fs::path& folder : folders) signal_holder(folder, SIGKILL);
  poll_until(10s, [&] { return std::ranges::none_of(folders, [](auto& f) { return !!folder_holder(f); }); });
}

std::string last_line(const fs::path& log) {
  constexpr std::streamoff kTailBytes = 4096;
  std::ifstream file(log, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kTailBytes));
  std::string last = "its log is empty";
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) last = line;
  }
  return fmt::format("{} (from {})", last, log.string());
}

}  // namespace tp::local
