#pragma once

#include <mutex>

namespace tp {

// For state that a forked child may go on using, as a reader's. fork() takes it, so the child finds it free.
// The whole process shares it: hold it only briefly, and never over I/O.
std::mutex& fork_lock();

// For calls into a library with locks of its own, which a child would find taken. fork() waits until no
// thread has one of these. A thread has only one at a time, and never together with fork_lock().
class ForkDelay {
 public:
  ForkDelay();
  ForkDelay(const ForkDelay&) = delete;
  ForkDelay& operator=(const ForkDelay&) = delete;
  ~ForkDelay();
};

}  // namespace tp
