#include "writer/interruption.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

namespace tp {
namespace {

thread_local std::atomic<Activity::Kind> activity = Activity::kAtRest;

}  // namespace

Activity::Activity(Kind kind) : before_(activity.exchange(kind)) {}

Activity::~Activity() { activity = before_; }

bool Activity::is_interrupted() { return activity == kInCall; }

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
