// Times prepare rounds, and polls a ledger's members for as long as a Jam holds.
#pragma once

#include "node/node.hpp"
#include "stage/jam.hpp"

namespace tp {

class JamWatch {
 public:
  JamWatch(Node& node, std::function<void()> on_passed);

  // To run beside a prepare round of `run`, and be abandoned when that ends.
  Task<> watch_round(RunId run);
  // Ends once nothing is held back.
  Task<> passed();

  [[nodiscard]] bool holds() const { return jam_.holds(); }
  [[nodiscard]] bool is_shared() const { return jam_.is_shared(node_.loop.now()); }
  [[nodiscard]] bool is_alone() const { return jam_.is_alone(node_.loop.now()); }

 private:
  Task<> hold(RunId run);
  Task<Duration> poll_members(RunId run);

  Node& node_;
  std::function<void()> on_passed_;
  Jam jam_;
  Signal passed_;
  Scope scope_;
};

}  // namespace tp
