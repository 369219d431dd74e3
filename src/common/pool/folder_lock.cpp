#include "common/pool/folder_lock.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "common/base/poll.hpp"
#include "common/env/loop.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

// Empty if there is no such process.
std::string status_field(pid_t pid, std::string_view name) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(name)) return line.substr(name.size());
  }
  return {};
}

// A killed process keeps its lock until the kernel has taken its memory apart.
bool is_dying(pid_t pid) {
  const uint64_t pending_signals = std::strtoull(status_field(pid, "ShdPnd:").c_str(), nullptr, 16);
  return ((pending_signals >> (SIGKILL - 1)) & 1) != 0;
}

}  // namespace

std::optional<pid_t> lock_holder(const fs::path& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  struct flock whole = {.l_type = F_WRLCK};
  const bool held = fcntl(descriptor, F_GETLK, &whole) == 0 && whole.l_type != F_UNLCK;
  close(descriptor);
  return held ? std::optional(whole.l_pid) : std::nullopt;
}

// The descriptor stays open for good, also through exec: closing it would release the lock.
bool take_lock(const char* file) {
  const int descriptor = open(file, O_RDWR | O_CREAT, 0600);
  struct flock whole = {.l_type = F_WRLCK};
  if (descriptor < 0) return false;
  if (fcntl(descriptor, F_SETLK, &whole) == 0) return true;
  const int number = errno == EAGAIN || errno == EACCES ? EBUSY : errno;
  close(descriptor);
  errno = number;
  return false;
}

Error lock_failure(const fs::path& path, int number) {
  const bool has_none = number == ENOSYS || number == ENOLCK || number == EOPNOTSUPP;
  return {
      Code::kInvalid,
      fmt::format("cannot lock {}: {}{}", path.string(), std::generic_category().message(number),
                  has_none ? ". Its file system has no locks: use a local disk, or mount it with them, as "
                             "Lustre's option `flock` does"
                           : "")};
}

Result<> lock_folder(const fs::path& folder) {
  if (take_lock((folder / kLockName).c_str())) return {};
  if (errno != EBUSY) return fail(lock_failure(folder, errno));
  return fail(Code::kConflict, "{} is in use by process {}", folder.string(),
              folder_holder(folder).value_or(0));
}

std::optional<pid_t> folder_holder(const fs::path& folder) {
  std::optional<pid_t> pid;
  poll_until(2s, [&] {
    pid = lock_holder(folder / kLockName);
    return !pid || !is_dying(*pid);
  });
  return pid;
}

bool is_stopped_by_signal(pid_t pid) { return status_field(pid, "State:").ends_with("(stopped)"); }

bool is_paused(pid_t pid) {
  return is_stopped_by_signal(pid) || status_field(pid, "State:").ends_with("(tracing stop)");
}

std::vector<std::string> command_of(pid_t pid) {
  std::vector<std::string> words;
  std::ifstream command(fmt::format("/proc/{}/cmdline", pid));
  for (std::string word; std::getline(command, word, '\0');) words.push_back(word);
  return words;
}

}  // namespace tp
