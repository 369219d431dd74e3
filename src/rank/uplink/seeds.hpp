#pragma once

#include <vector>

#include "common/env/address.hpp"
#include "common/env/loop.hpp"

namespace tp {

// How an uplink finds the pool.
struct Seeds {
  std::vector<Address> addresses;
  // Optional: asked for them as they are now, when they do not answer. It replies on the loop, or not at all.
  std::function<void(std::function<void(std::vector<Address>)>)> reload;
  Duration view_delay{0};  // How long it goes on with its view after hearing of a newer one. For load tests.
};

}  // namespace tp
