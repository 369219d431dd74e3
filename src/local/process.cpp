#include "local/process.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "local/waiting.hpp"

namespace tp::local {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockName = "lock";
constexpr int kReportDescriptor = 3;

// The descriptor stays open for good, also through exec: closing it would release the lock.
bool take_lock(const char* file) {
  const int descriptor = open(file, O_RDWR | O_CREAT, 0600);
  struct flock whole = {.l_type = F_WRLCK};
  if (descriptor < 0) return false;
  if (fcntl(descriptor, F_SETLK, &whole) == 0) return true;
  close(descriptor);
  errno = EBUSY;
  return false;
}

std::optional<pid_t> lock_holder(const fs::path& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  struct flock whole = {.l_type = F_WRLCK};
  const bool held = fcntl(descriptor, F_GETLK, &whole) == 0 && whole.l_type != F_UNLCK;
  close(descriptor);
  return held ? std::optional(whole.l_pid) : std::nullopt;
}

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

// Everything that the child needs is made before fork(), after which it may not allocate.
struct Prepared {
  const Launch& launch;
  std::string lock;
  std::vector<char*> arguments;
  std::vector<char*> environment;
};

Prepared prepare(const Launch& launch) {
  Prepared prepared{launch, launch.folder / kLockName};
  for (const std::string& word : launch.command)
    prepared.arguments.push_back(const_cast<char*>(word.c_str()));
  prepared.arguments.push_back(nullptr);
  for (char** variable = environ; *variable != nullptr; ++variable) {
    // Settings meant for another etcd would override, or clash with, those of the pool's own.
    if (!std::string_view(*variable).starts_with("ETCD_")) prepared.environment.push_back(*variable);
  }
  prepared.environment.push_back(nullptr);
  return prepared;
}

bool redirect(int target, const char* file, int flags) {
  const int descriptor = open(file, flags, 0600);
  return descriptor >= 0 && dup2(descriptor, target) >= 0;
}

[[noreturn]] void report_failure(int report) {
  const int error = errno;
  _exit(write(report, &error, sizeof error) < 0 ? 126 : 127);
}

[[noreturn]] void become(const Prepared& prepared, int report) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (dup2(report, kReportDescriptor) < 0) report_failure(report);
  if (fcntl(kReportDescriptor, F_SETFD, FD_CLOEXEC) == 0 && redirect(STDIN_FILENO, "/dev/null", O_RDONLY) &&
      redirect(STDOUT_FILENO, prepared.launch.log.c_str(), O_WRONLY | O_CREAT | O_APPEND) &&
      dup2(STDOUT_FILENO, STDERR_FILENO) >= 0 && chdir(prepared.launch.working_folder.c_str()) == 0) {
    closefrom(kReportDescriptor + 1);
    if (take_lock(prepared.lock.c_str()))
      execve(prepared.arguments[0], prepared.arguments.data(), prepared.environment.data());
  }
  report_failure(kReportDescriptor);
}

// Returns 0, or the errno of whichever step failed.
int fork_twice(const Prepared& prepared) {
  std::array<int, 2> report{};
  if (pipe2(report.data(), O_CLOEXEC) != 0) return errno;
  const pid_t middle = fork();
  if (middle == 0) {
    setsid();
    const pid_t last = fork();
    if (last == 0) become(prepared, report[1]);
    if (last < 0) report_failure(report[1]);
    _exit(0);
  }
  int error = middle < 0 ? errno : 0;
  close(report[1]);
  if (middle > 0) {
    TEMP_FAILURE_RETRY(waitpid(middle, nullptr, 0));
    if (TEMP_FAILURE_RETRY(read(report[0], &error, sizeof error)) < 0) error = errno;
  }
  close(report[0]);
  return error;
}

}  // namespace

Result<> lock_folder(const fs::path& folder) {
  if (take_lock((folder / kLockName).c_str())) return {};
  if (errno != EBUSY)
    return fail(Code::kInvalid, "cannot lock {}: {}", folder.string(),
                std::generic_category().message(errno));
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

void signal_holder(const fs::path& folder, int signal) {
  const std::optional<pid_t> pid = folder_holder(folder);
  if (!pid || *pid <= 0) return;  // A holder in another pid namespace has no number here.
  // The handle pins the process, so the pid cannot pass to another between the second look and the signal.
  const int handle = static_cast<int>(syscall(SYS_pidfd_open, *pid, 0));
  if (lock_holder(folder / kLockName) == pid) {
    handle >= 0 ? syscall(SYS_pidfd_send_signal, handle, signal, nullptr, 0) : kill(*pid, signal);
  }
  if (handle >= 0) close(handle);
}

void kill_holders(const std::vector<fs::path>& folders) {
  for (const fs::path& folder : folders) signal_holder(folder, SIGKILL);
  poll_until(10s, [&] { return std::ranges::none_of(folders, [](auto& f) { return !!folder_holder(f); }); });
}

bool is_paused(pid_t pid) {
  const std::string state = status_field(pid, "State:");
  return state.ends_with("(stopped)") || state.ends_with("(tracing stop)");
}

Result<> launch_detached(const Launch& launch) {
  const int error = fork_twice(prepare(launch));
  if (error == 0) return {};
  return fail(Code::kUnavailable, "cannot start {} in {}: {}", launch.command.front(), launch.folder.string(),
              std::generic_category().message(error));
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
