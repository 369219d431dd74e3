// Counts the threads that Tidepool runs in a process.
#pragma once

#include <unistd.h>

#include <atomic>
#include <cstdint>

namespace tp {

// Lives on such a thread's stack.
class OwnThread {
 public:
  struct Tally {
    pid_t process = 0;  // A forked child has none of its parent's.
    uint16_t begun = 0;
    uint16_t ended = 0;
    bool operator==(const Tally&) const = default;

    [[nodiscard]] uint16_t living() const { return begun - ended; }
  };

  OwnThread() { add(&Tally::begun); }
  OwnThread(const OwnThread&) = delete;
  OwnThread& operator=(const OwnThread&) = delete;
  ~OwnThread() { add(&Tally::ended); }

  static std::atomic<Tally>& tally() {
    static constinit std::atomic<Tally> counts{Tally{}};
    return counts;
  }

 private:
  static void add(uint16_t Tally::*count) {
    for (Tally before = tally();;) {
      Tally after = before.process == getpid() ? before : Tally{getpid()};
      ++(after.*count);
      if (tally().compare_exchange_weak(before, after)) return;
    }
  }
};

}  // namespace tp
