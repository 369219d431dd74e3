// Gathers what a helper's report needs from others: senders' pulses, and the ages of a ledger's steps from
// its former members. From those ages it tells holders which step a run waits for.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/sender_log.hpp"
#include "helper/node/step_clocks.hpp"

namespace tp {

class HealthDesk {
 public:
  HealthDesk(Node& node, StepClocks& clocks);

  [[nodiscard]] std::vector<SenderState> senders() const { return senders_.states(); }

 private:
  void on_pulse(Pulse pulse, const Caller& caller);
  void on_run_changed(const RunId& id);
  Task<> keep_time();

  Node& node_;
  StepClocks& clocks_;
  SenderLog senders_;
  std::map<RunId, ConfigId> ledgers_;  // As last seen.
  Bell heard_;
  Scope scope_;
};

}  // namespace tp
