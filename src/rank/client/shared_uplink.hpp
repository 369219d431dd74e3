#pragma once

#include <functional>

#include "common/env/loop.hpp"
#include "common/env/network.hpp"

namespace tp {

// As the kernel shows it.
struct ProcessState {
  bool is_runnable = false;  // It has a core, or waits only for one.
  bool is_stopped = false;
  Duration cpu_time{0};
};

// How a rank reaches the uplink that it shares with the other ranks of its job on its machine.
struct SharedUplink {
  Network* network = nullptr;      // The rank's own.
  std::function<Address()> start;  // Unless it runs. A link to the address that this gives waits for it.
  // Until the uplink has started, its address may still be that of the rank which starts it.
  std::function<ProcessState(bool has_started)> look = [](bool /*has_started*/) { return ProcessState(); };
};

}  // namespace tp
