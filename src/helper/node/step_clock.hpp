// When the blocks of a run's unpublished steps reached one member of its ledger. No I/O.
#pragma once

#include <map>

#include "common/protocol/admin.hpp"

namespace tp {

class StepClock {
 public:
  StepClock(RunId run, StepIndex published) : run_(std::move(run)), published_(published) {}
  // Only to be inherited from.
  StepClock(const StepAges& ages, Instant now);

  // The member has `blocks` votes in the step. A block that is sent again adds none, and changes no time.
  // True if the step has gained a block.
  bool note(StepIndex step, size_t blocks, bool complete, Instant now);
  // The same for votes that came with the ledger. Their age is unknown until inherit() tells it.
  void take_over(StepIndex step, size_t blocks, bool complete, Instant now);
  // From the clock of a former member.
  void inherit(const StepClock& former);
  // Other members have the votes that this one lacks.
  void found_complete(StepIndex step);
  void advance(StepIndex published);

  // Zero for a step that it knows nothing of.
  [[nodiscard]] Duration since_last_block(StepIndex step, Instant now) const;
  [[nodiscard]] RunBacklog backlog(Instant now) const;
  [[nodiscard]] std::optional<StepGap> gap(Instant now) const;
  [[nodiscard]] StepAges ages(Instant now) const;
  [[nodiscard]] const RunId& run() const { return run_; }

 private:
  enum class Timing : uint8_t { kSeen, kInherited, kUnknown };  // Of a step's last block.
  struct Step {
    Instant first;
    Instant last;
    size_t blocks = 0;
    bool complete = false;
    Timing timing = Timing::kSeen;
  };

  RunId run_;
  StepIndex published_ = 0;
  std::map<StepIndex, Step> steps_;
  std::optional<Instant> last_block_;
  Duration fill_{0};
};

}  // namespace tp
