// Gathers what a helper's report needs from others: senders' pulses, and the ages of a ledger's steps from
// its former members.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/sender_log.hpp"

namespace tp {

class HealthDesk {
 public:
  explicit HealthDesk(Node& node);

  [[nodiscard]] std::vector<SenderState> senders() const { return senders_.states(); }

 private:
  void on_pulse(Pulse pulse, const Caller& caller);
  void on_run_changed(const RunId& id);
  Task<> keep_time();

  Node& node_;
  SenderLog senders_;
  std::map<RunId, ConfigId> ledgers_;  // As last seen.
  Bell heard_;
  Scope scope_;
};

}  // namespace tp
