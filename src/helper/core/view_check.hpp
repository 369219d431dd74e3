// Finds out, for an operator, whether what this helper knows of the pool is up to date.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

class ViewCheck {
 public:
  explicit ViewCheck(Node& node) : node_(node), checked_(node.loop) {}

  // Why the directory may be old. Empty if it has all that etcd had at this call. Takes 1.5 s at most.
  Task<std::string> doubt();

 private:
  Task<> check();

  Node& node_;
  // One check at a time serves all callers.
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  Result<> outcome_;
  Signal checked_;
  Scope scope_;
};

}  // namespace tp
