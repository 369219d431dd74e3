// The threads that wait for room in a Writer's buffer, first come, first served, and those that are copying
// into it. Each claim lapses, since a signal handler that calls exit() never returns to the call that made
// it. No threads or I/O.
#pragma once

#include <list>
#include <map>
#include <thread>

#include "common/env/loop.hpp"

namespace tp {

class RoomClaims {
 public:
  using Thread = std::thread::id;

  // A call that still waits must say so more often than this.
  static constexpr Duration kLapse = 3s;
  // After its call has timed out, since bindings wait in slices.
  static constexpr Duration kPlaceKeptFor = 100ms;

  // Takes or renews the thread's place in the line. True if it is the first.
  bool wait(Thread thread, Instant now, Duration kept_for = kLapse);
  void stop_waiting(Thread thread);
  [[nodiscard]] bool has_waiters() const { return !line_.empty(); }

  void begin_copy(Thread thread, size_t bytes, Instant now) { copies_[thread] = {bytes, now + kLapse}; }
  void end_copy(Thread thread) { copies_.erase(thread); }
  // Of the copies whose claims have not lapsed by then.
  [[nodiscard]] size_t copying_bytes(Instant when) const;

 private:
  struct Place {
    Thread thread;
    Instant lapses;
  };
  struct Copying {
    size_t bytes = 0;
    Instant lapses;
  };

  std::list<Place> line_;
  std::map<Thread, Copying> copies_;
};

}  // namespace tp
