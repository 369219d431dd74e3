#include "common/base/fork_lock.hpp"

#include <pthread.h>

#include <atomic>

#include "common/base/result.hpp"

namespace tp {
namespace {

constinit std::atomic<int> fork_delays = 0;

// The lock keeps new delays from beginning.
void lock_for_fork() {
  fork_lock().lock();
  for (int left = fork_delays; left > 0; left = fork_delays) fork_delays.wait(left);
}

[[gnu::constructor]] void prepare() {
  const auto unlock = [] { fork_lock().unlock(); };
  invariant(pthread_atfork(lock_for_fork, unlock, unlock) == 0, "out of memory for a fork handler");
}

}  // namespace

std::mutex& fork_lock() {
  static constinit std::mutex mutex;
  return mutex;
}

ForkDelay::ForkDelay() {
  const std::lock_guard lock(fork_lock());
  ++fork_delays;
}

ForkDelay::~ForkDelay() {
  if (--fork_delays == 0) fork_delays.notify_all();
}

}  // namespace tp
