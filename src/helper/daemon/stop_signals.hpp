// SIGTERM and SIGINT as events on a loop.
#pragma once

#include <atomic>
#include <thread>

#include "common/env/loop.hpp"

namespace tp {

class StopSignals {
 public:
  // Holds both signals back from this thread and all that it starts. Call it first.
  static void block();
  // Until a StopSignals exists: true if one of them comes within `time`.
  static bool arrives_within(Duration time);
  // True once a StopSignals has taken one.
  static bool has_arrived();

  // Posts `on_stop` for the first signal. Later ones are ignored, except that a second SIGINT exits at once.
  StopSignals(Loop& loop, std::function<void()> on_stop);
  StopSignals(const StopSignals&) = delete;
  StopSignals& operator=(const StopSignals&) = delete;
  ~StopSignals();

 private:
  std::atomic<bool> closing_ = false;
  std::thread waiter_;
};

}  // namespace tp
