#pragma once

#include <vector>

#include "common/env/network.hpp"

namespace tp {

struct FeedOptions {
  std::vector<Address> seeds;  // Asked for the first copy of etcd. With none, that comes from etcd.
  size_t relays = 16;
  size_t logged_changes = 4096;
};

}  // namespace tp
