// Notices that the other holder of a record has gone. Until the record is stored, one more fault loses it.
// It sends nothing: a dead process closes its links, and a paused or cut-off one is left to its lease.
#pragma once

#include "stage/holdings.hpp"

namespace tp {

class PartnerWatch {
 public:
  // `alone` is given each record that has lost a partner. A false alarm must be harmless.
  PartnerWatch(Node& node, const Holdings& holdings, std::function<void(const HeldRef&)> alone)
      : node_(node), holdings_(holdings), alone_(std::move(alone)) {}

  void watch_partners_of(const Held& held);

 private:
  Task<> watch(Incarnation partner);
  [[nodiscard]] bool is_up(Incarnation partner) const;
  [[nodiscard]] bool shares_any(Incarnation partner) const;

  Node& node_;
  const Holdings& holdings_;
  std::function<void(const HeldRef&)> alone_;
  std::set<Incarnation> watched_;
  Scope scope_;
};

}  // namespace tp
