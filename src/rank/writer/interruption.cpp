#include "rank/writer/interruption.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <csignal>

namespace tp {
namespace {

thread_local std::atomic<Activity::Kind> activity = Activity::kAtRest;

thread_local sigset_t programs_mask;  // While shielded.

// A signal that was held back comes as soon as it may, so the order matters.
Activity::Kind change_to(Activity::Kind kind) {
  if (kind == Activity::kShielded && activity != kind) {
    sigset_t held;
    sigfillset(&held);
    for (const int own : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGPROF}) sigdelset(&held, own);
    pthread_sigmask(SIG_BLOCK, &held, &programs_mask);
  }
  const Activity::Kind before = activity.exchange(kind);
  if (before == Activity::kShielded && kind != before) pthread_sigmask(SIG_SETMASK, &programs_mask, nullptr);
  return before;
}

}  // namespace

Activity::Activity(Kind kind) : before_(change_to(kind)) {}

Activity::~Activity() { change_to(before_); }

bool Activity::is_interrupted() { return activity != kAtRest; }

void Wakeup::wait_until(std::unique_lock<std::mutex>& lock, Instant deadline) {
  const Duration left = std::max<Duration>(deadline - std::chrono::steady_clock::now(), 0s);
  const timespec timeout{left / 1s, (left % 1s).count()};
  ++waiters_;
  const uint32_t seen = notices_;
  lock.unlock();
  {
    const Activity sleeping(Activity::kAtRest);
    syscall(SYS_futex, &notices_, FUTEX_WAIT_PRIVATE, seen, &timeout);
  }
  --waiters_;
  lock.lock();
}

void Wakeup::notify_all() {
  ++notices_;
  if (waiters_ > 0) syscall(SYS_futex, &notices_, FUTEX_WAKE_PRIVATE, INT_MAX);
}

}  // namespace tp
