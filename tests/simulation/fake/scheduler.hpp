// Simulated time, and the only source of randomness. A run is a function of its seed.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/base/result.hpp"
#include "common/env/loop.hpp"

namespace tp::sim {

// SplitMix64. The standard distributions differ between libraries, so none is used.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t next() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31U);
  }
  uint64_t below(uint64_t limit) { return next() % limit; }
  uint64_t from_to(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  double fraction() { return static_cast<double>(next() >> 11U) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }
  // Every order of magnitude between the two is as likely.
  Duration around(Duration least, Duration most) {
    return from_seconds(to_seconds(least) * std::pow(to_seconds(most) / to_seconds(least), fraction()));
  }
  template <class Range>
  auto& pick(Range& range) {
    return *std::next(std::begin(range), static_cast<ptrdiff_t>(below(std::size(range))));
  }

 private:
  uint64_t state_;
};

struct Breach {
  std::string check;
  std::string message;
};

using Counters = std::map<std::string, uint64_t, std::less<>>;

class Scheduler {
 public:
  Scheduler(uint64_t seed, bool tracing) : random(seed), tracing(tracing) {}

  [[nodiscard]] Duration now() const { return now_; }
  void after(Duration delay, std::function<void()> work);
  // Runs events until stop() or the first breach.
  void run();
  void run_for(Duration time) {
    after(time, [this] { stop(); });
    run();
    stopped_ = false;
  }
  void stop() { stopped_ = true; }
  [[nodiscard]] bool stopped() const { return stopped_ || breach; }

  // `check` names the promise.
  template <class... Args>
  bool require(bool holds, const char* check, fmt::format_string<Args...> format, Args&&... args) {
    if (!holds && !breach) breach = {check, fmt::format(format, std::forward<Args>(args)...)};
    return holds;
  }
  template <class... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing)
      fmt::print("{:11.6f} {}\n", to_seconds(now_), fmt::format(format, std::forward<Args>(args)...));
  }
  void count(const std::string& event, uint64_t amount = 1) { counters[event] += amount; }

  Random random;
  bool tracing;
  uint64_t most_events = 20'000'000;
  std::optional<Breach> breach;
  Counters counters;

 private:
  struct Event {
    std::pair<Duration, uint64_t> turn;
    std::function<void()> work;
  };
  Duration now_{0};
  uint64_t scheduled_ = 0;
  bool stopped_ = false;
  std::vector<Event> events_;  // A heap.
};

// Ends a fault when it is destroyed, so that abandoning a fault's task heals it.
class [[nodiscard]] Undo {
 public:
  explicit Undo(std::function<void()> undo) : undo_(std::move(undo)) {}
  Undo(Undo&& other) noexcept : undo_(std::exchange(other.undo_, nullptr)) {}
  Undo& operator=(Undo&&) = delete;
  ~Undo() {
    if (undo_) undo_();
  }

 private:
  std::function<void()> undo_;
};

// Holds for as long as any fault imposes it.
class Condition {
 public:
  Undo impose() {
    ++faults_;
    return Undo([this] { --faults_; });
  }
  explicit operator bool() const { return faults_ > 0; }

 private:
  int faults_ = 0;
};

}  // namespace tp::sim
