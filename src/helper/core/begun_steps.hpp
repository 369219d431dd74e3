// A ledger knows nothing of a whole step until a writer ends it, so a run whose writers hang or die in a step
// would look idle. The ledger's members keep the first writer's word of that step, until it is published or
// the run is closed. They keep it when the ledger goes to the store, but only in memory.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/step_clocks.hpp"

namespace tp {

class BegunSteps {
 public:
  BegunSteps(Node& node, const StepClocks& clocks);

  // Those that `who` may see.
  [[nodiscard]] std::vector<StepBegun> list(const Principal& who) const;
  // Call it when the run's ledger has other members, or none.
  void follow_ledger(const RunEntry& run);

 private:
  struct Known {
    StepBegun step;
    Instant quiet_since;
    std::string owner;
  };

  void on_begun(const StepBegun& step, const Caller& caller);
  void tell_members(const RunEntry& run, StepBegun step);
  [[nodiscard]] StepBegun as_of_now(const Known& known) const;
  Task<> forget_published();

  Node& node_;
  const StepClocks& clocks_;
  std::map<RunId, Known> known_;
  Bell heard_{node_.loop};
  Scope scope_;
};

}  // namespace tp
