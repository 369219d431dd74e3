#pragma once

#include <functional>

#include "common/env/network.hpp"

namespace tp {

// How a rank reaches the uplink that it shares with the other ranks of its job on its machine.
struct SharedUplink {
  Network* network = nullptr;  // The rank's own.
  Address address;
  std::function<void()> start;  // Unless it runs. Once this returns, a link to the address waits for it.
  std::function<bool()> is_runnable = [] { return false; };  // It has a core, or waits only for one.
};

}  // namespace tp
