#include "operator/load/children.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "common/base/poll.hpp"

namespace tp::load {
namespace {

double seconds_of(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

// An exception must not unwind into the parent's code.
[[noreturn]] void run_child(pid_t parent, const std::function<Result<>()>& work) noexcept {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
  const Result<> done = work();
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  ::_exit(done ? 0 : 1);
}

}  // namespace

Children::~Children() {
  for (const pid_t pid : pids_) ::kill(pid, SIGKILL);
  for (const pid_t pid : pids_) ::waitpid(pid, nullptr, 0);
}

Result<> Children::start(const std::function<Result<>()>& work) {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // For collect_orphans().
  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return fail(Code::kUnavailable, "cannot start a process: {}", std::strerror(errno));
  if (pid == 0) run_child(parent, work);
  pids_.push_back(pid);
  return {};
}

Result<> Children::collect() {
  Result<> result;
  std::erase_if(pids_, [&](pid_t pid) {
    int status = 0;
    rusage usage{};
    if (::wait4(pid, &status, WNOHANG, &usage) == 0) return false;
    cpu_seconds_ += seconds_of(usage.ru_utime) + seconds_of(usage.ru_stime);
    if (WIFSIGNALED(status)) {
      result = fail(Code::kUnavailable, "a process of ranks died: {}", ::strsignal(WTERMSIG(status)));
    } else if (status != 0) {
      result = fail(Code::kUnavailable, "a process of ranks failed");
    }
    return true;
  });
  return result;
}

double collect_orphans(std::chrono::nanoseconds patience) {
  double cpu_seconds = 0;
  poll_until(patience, [&] {
    rusage usage{};
    pid_t pid = 0;
    while ((pid = ::wait4(-1, nullptr, WNOHANG, &usage)) > 0)
      cpu_seconds += seconds_of(usage.ru_utime) + seconds_of(usage.ru_stime);
    return pid < 0;
  });
  return cpu_seconds;
}

}  // namespace tp::load
