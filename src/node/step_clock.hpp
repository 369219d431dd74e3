// When the blocks of a run's unpublished steps reached one member of its ledger. No I/O.
#pragma once

#include <map>

#include "protocol/admin.hpp"

namespace tp {

class StepClock {
 public:
  StepClock(RunId run, StepIndex published) : run_(std::move(run)), published_(published) {}

  // The member has `blocks` votes in the step. A block that is sent again adds none, and changes no time.
  void note(StepIndex step, size_t blocks, bool complete, Instant now);
  // Other members have the votes that this one lacks.
  void found_complete(StepIndex step);
  void advance(StepIndex published);

  // Zero for a step that it knows nothing of.
  [[nodiscard]] Duration since_last_block(StepIndex step, Instant now) const;
  [[nodiscard]] RunBacklog backlog(Instant now) const;

 private:
  struct Step {
    Instant first;
    Instant last;
    size_t blocks = 0;
    bool complete = false;
  };

  RunId run_;
  StepIndex published_;
  std::map<StepIndex, Step> steps_;
  std::optional<Instant> last_block_;
  Duration fill_{0};
};

}  // namespace tp
