#include "front/capi/allocator_probe.hpp"

#include <malloc.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <string_view>
#include <tuple>

namespace tp::capi {
namespace {

// Ticks are counted, and no clock is read, so the time for which a job is suspended counts as one.
constexpr timespec kTick{0, 250'000'000};
constexpr int kIdleTicksOfADeadlock = 16;
constexpr int64_t kMostIdleNanoseconds = 2'000'000;  // Of work in a tick.

struct Probe {
  std::atomic<pid_t> thread = 0;
  std::atomic<int> status = 0;
  std::atomic<int> idle_ticks = 0;
  std::atomic<int64_t> worked = 0;
};
constinit Probe probe;

// On the probing thread. One that works is only going through a large heap.
void on_tick(int /*signal*/) {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  const int64_t worked = used.tv_sec * 1'000'000'000 + used.tv_nsec;
  if (worked - probe.worked.exchange(worked) > kMostIdleNanoseconds) probe.idle_ticks = 0;
  if (++probe.idle_ticks < kIdleTicksOfADeadlock) return;
  constexpr std::string_view kNotice =
      "tidepool: exit() was called while malloc's lock is held, as by a signal handler that has interrupted "
      "it. "
      "The process cannot end in order, and its last puts may be lost\n";
  std::ignore = write(STDERR_FILENO, kNotice.data(), kNotice.size());
  _exit(probe.status);
}

// 0 if the program has a use for each.
int unused_signal() {
  sigset_t blocked;
  pthread_sigmask(SIG_SETMASK, nullptr, &blocked);
  int found = 0;
  for (int signal = SIGRTMIN; signal < SIGRTMAX; ++signal) {
    struct sigaction action {};
    if (sigaction(signal, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    // One that is blocked may be awaited, unless the interrupted handler has blocked them all.
    if (found == 0 || sigismember(&blocked, signal) == 0) found = signal;
  }
  return found;
}

void probe_with(int signal) {
  sigevent event{.sigev_signo = signal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) return;
  struct sigaction ticking {};
  ticking.sa_handler = on_tick;
  sigfillset(&ticking.sa_mask);
  struct sigaction before {};
  sigaction(signal, &ticking, &before);
  sigset_t ticks;
  sigset_t mask;
  sigemptyset(&ticks);
  sigaddset(&ticks, signal);
  pthread_sigmask(SIG_UNBLOCK, &ticks, &mask);
  const itimerspec period{kTick, kTick};
  timer_settime(timer, 0, &period, nullptr);
  std::ignore = mallinfo2();  // It takes the lock of each arena in turn.
  timer_delete(timer);
  pthread_sigmask(SIG_SETMASK, &mask, nullptr);
  sigaction(signal, &before, nullptr);
}

}  // namespace

void end_if_allocator_is_locked(int status) {
  if (pid_t nobody = 0; !probe.thread.compare_exchange_strong(nobody, gettid())) return;
  probe.status = status;
  probe.idle_ticks = 0;
  if (const int signal = unused_signal(); signal != 0) probe_with(signal);
  probe.thread = 0;
}

}  // namespace tp::capi
