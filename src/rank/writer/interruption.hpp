// Solvers call exit() from signal handlers, so exit handlers may run on top of a call that will never go on.
// That is harmless while the call sleeps. At any other moment it may hold a lock, even that of malloc.
#pragma once

#include <atomic>
#include <mutex>

#include "common/env/loop.hpp"

namespace tp {

// Says what the calling thread does, for as long as this lives.
class Activity {
 public:
  enum Kind : uint8_t {
    kAtRest,
    kInCall,
    kShielded,  // In a call that holds signals back until it rests or returns. It must not wait for a file.
  };
  explicit Activity(Kind kind);
  Activity(const Activity&) = delete;
  Activity& operator=(const Activity&) = delete;
  ~Activity();

  // For a way into the library: true if a signal handler has led there from a call that was not at rest.
  static bool is_interrupted();

 private:
  const Kind before_;
};

// A condition variable whose waiters are at rest. glibc's would block the next to notify it, if a waiter
// never woke.
class Wakeup {
 public:
  // May end early.
  void wait_until(std::unique_lock<std::mutex>& lock, Instant deadline);
  void notify_all();

 private:
  std::atomic<uint32_t> notices_ = 0;
  std::atomic<uint32_t> waiters_ = 0;
};

}  // namespace tp
