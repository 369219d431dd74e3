// The steps that later ones of their run wait behind. A quota must let them in: what a fast writer has sent
// ahead counts towards it, and can be neither published nor deleted until the others have caught up.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

class OvertakenSteps {
 public:
  explicit OvertakenSteps(Node& node) : node_(node) {}

  // It never waits. If it says no, it asks the run's ledger, for the sender's next attempt.
  bool has(const StepName& step);

 private:
  Task<> ask(RunRef run, RunId id);

  Node& node_;
  std::map<RunId, StepIndex> newest_;
  std::set<RunId> asking_;
  Scope scope_;
};

}  // namespace tp
