#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>
#include <vector>

#include "common/base/result.hpp"

namespace tp::load {

// Forked processes. They are killed when this is destroyed, or when this process dies.
class Children {
 public:
  Children() = default;
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children();

  // Call it before this process has threads. The child prints an error that `work` returns.
  Result<> start(const std::function<Result<>()>& work);
  // Collects those that have ended, without waiting. Fails if one of them did.
  Result<> collect();

  [[nodiscard]] bool running() const { return !pids_.empty(); }
  // Of those collected.
  [[nodiscard]] double cpu_seconds() const { return cpu_seconds_; }

 private:
  std::vector<pid_t> pids_;
  double cpu_seconds_ = 0;
};

// Waits for the processes that children have left behind, and gives the CPU seconds of those that end in
// time.
double collect_orphans(std::chrono::nanoseconds patience);

}  // namespace tp::load
