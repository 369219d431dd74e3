#pragma once

#include <functional>
#include <vector>

#include "common/env/network.hpp"

namespace tp {

struct FeedOptions {
  std::vector<Address> seeds;  // Asked for the first copy of etcd. With none, that comes from etcd.
  size_t relays = 16;
  size_t logged_changes = 4096;
  // Runs if the copy turns out to be of another history than etcd's.
  std::function<void()> on_gone_back = [] {};
};

}  // namespace tp
