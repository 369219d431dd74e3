// A way past a full staging space for the blocks that complete a run's next step. Nothing else may be able to
// leave until they have come, and the store keeps room for them. So they come a few at a time, and each makes
// way for the next when it is stored.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

class NextStepLane {
 public:
  // `has_bytes_of` says whether the helper holds or is being sent anything of a step.
  NextStepLane(Node& node, std::function<bool(const StepName&)> has_bytes_of)
      : node_(node), has_bytes_of_(std::move(has_bytes_of)) {}

  struct Terms {
    uint64_t most_bytes = 0;  // That one user may have in the lane. One piece always fits.
    bool may_begin = false;   // Also a step for which nothing of its run waits.
    // What the helper has of the step may need the same room to be stored, however it came in.
    bool is_disk_short = false;
  };
  // True if the piece may come. It never waits: it asks the run's ledger, for the sender's next attempt.
  bool admit(const StepName& step, uint64_t bytes, Terms terms);

 private:
  struct Next {
    StepIndex step = 0;
    bool is_awaited = false;
  };

  Task<> ask(RunRef run);

  Node& node_;
  std::function<bool(const StepName&)> has_bytes_of_;
  std::map<RunId, Next> next_;
  std::set<RunId> asking_;
  std::map<std::string, std::map<StepName, uint64_t>> admitted_;  // By owner, who may be unable to store it.
  Scope scope_;
};

}  // namespace tp
