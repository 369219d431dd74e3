// The outside world as protocol code sees it. The interfaces in this folder have a real implementation and a
// simulated one. A node's code runs on its loop's one thread, and a callback never runs inside the call that
// it was given to.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

namespace tp {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;

inline int64_t to_ms(Duration time) { return std::chrono::ceil<std::chrono::milliseconds>(time).count(); }
inline double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration from_seconds(double seconds) { return Duration(static_cast<int64_t>(seconds * 1e9)); }

class Loop {
 public:
  using TimerId = uint64_t;  // Never 0.
  virtual ~Loop() = default;

  // Monotonic, and comparable only within this node.
  virtual Instant now() = 0;
  // For labels only: it may jump.
  virtual int64_t unix_ms() = 0;
  virtual uint64_t random() = 0;

  // Runs `work` soon, in the order posted.
  virtual void post(std::function<void()> work) = 0;
  // Messages that have arrived by `when` are delivered first, so a node that was itself held up does not take
  // that for a peer's silence.
  virtual TimerId at(Instant when, std::function<void()> work) = 0;
  // Does nothing if the timer has fired.
  virtual void cancel(TimerId timer) = 0;
};

}  // namespace tp
