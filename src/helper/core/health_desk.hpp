// Gathers what a helper's report needs from others: senders' pulses, and the ages of a ledger's steps from
// its former members. From those ages it tells holders which step a run waits for.
#pragma once

#include "helper/core/begun_steps.hpp"
#include "helper/core/queue_probe.hpp"
#include "helper/node/node.hpp"
#include "helper/node/sender_log.hpp"
#include "helper/node/step_clocks.hpp"
#include "helper/node/traffic.hpp"

namespace tp {

class HealthDesk {
 public:
  HealthDesk(Node& node, StepClocks& clocks);

  // The part of a report that is about runs, for those that `who` may see.
  [[nodiscard]] HelperReport report_on_runs(const TrafficLog& traffic, const Principal& who) const;

 private:
  void on_pulse(Pulse pulse, const Caller& caller);
  void on_run_changed(const RunId& id);
  Task<> keep_time();

  Node& node_;
  StepClocks& clocks_;
  SenderLog senders_;
  BegunSteps begun_{node_, clocks_};
  QueueProbe queue_{node_};
  std::map<RunId, ConfigId> ledgers_;  // As last seen.
  Bell heard_;
  Scope scope_;
};

}  // namespace tp
