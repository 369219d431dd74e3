#pragma once

#include <functional>

#include "common/env/loop.hpp"
#include "common/env/network.hpp"

namespace tp {

// How a rank reaches the uplink that it shares with the other ranks of its job on its machine.
// A process that has a core, or waits only for one.
struct RunnableProcess {
  int id = 0;
  Duration cpu_time{0};
};

struct SharedUplink {
  Network* network = nullptr;  // The rank's own.
  Address address;
  std::function<void()> start;  // Unless it runs. Once this returns, a link to the address waits for it.
  // The uplink, if it is that. It is sought at its address unless an id is given.
  std::function<std::optional<RunnableProcess>(int id)> if_runnable = [](int) { return std::nullopt; };
};

}  // namespace tp
