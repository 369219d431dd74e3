// Gives the helpers of a crowded machine a core each, in turn.
//
// Linux tends to wake a thread on the core of the one that woke it. A ledger's member answers a hundred
// helpers at once, and would then wait for seconds behind them while other cores are idle.
#pragma once

#include <sched.h>

#include <optional>
#include <vector>

#include "helper/seat.hpp"

namespace tp {

// True if a burst gives every core of the machine several helpers' work, so that binding leaves none idle.
bool is_crowded(const Seat& seat, size_t machine_cores);

class CoreBinding {
 public:
  // Uses only the cores that the calling thread may use now.
  CoreBinding();

  // Binds every thread of this process to the core of that place, or frees them.
  void bind(std::optional<size_t> place);

 private:
  cpu_set_t allowed_{};
  std::vector<int> cores_;
  std::optional<int> core_;
};

}  // namespace tp
