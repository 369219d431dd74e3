// The calls that wait for a run to be declared. Each may be stale: other helpers may have answered its sender
// long ago, and the run have been finished and renamed since.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

class Askers {
 public:
  using Wish = uint64_t;  // Calls that ask for the same can stand for each other.
  static Wish wish_for(const Declaration& declaration, const std::string& user);

  explicit Askers(Node& node) : node_(node) {}

  // The caller counts for as long as the result is kept.
  [[nodiscard]] std::shared_ptr<void> add(Wish wish, const Caller& caller);
  // True once one of them has said that its sender still waits.
  Task<bool> any_waits(Wish wish);

 private:
  Node& node_;
  std::map<std::pair<Wish, uint64_t>, Caller> callers_;  // Oldest first.
  uint64_t added_ = 0;
};

}  // namespace tp
