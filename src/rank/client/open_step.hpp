// Tells the pool of a whole step that a run's first writer has begun: see StepBegun. A step that ends at once
// costs no message.
#pragma once

#include "common/async/task.hpp"
#include "common/protocol/keep_open.hpp"
#include "common/protocol/pulse.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

class OpenStepTeller {
 public:
  using Tell = std::function<Task<Result<NoReply>>(const StepBegun&)>;

  OpenStepTeller(Loop& loop, Tell tell) : loop_(loop), tell_(std::move(tell)) {}

  void note_begun(StepBegun step) {
    step.usual_ms = to_ms(std::exchange(longest_quiet_, 0s));
    step_ = std::move(step);
    quiet_since_ = loop_.now();
    telling_.emplace().spawn(keep_telling());
  }

  void note_sent(StepIndex step, bool is_ending) {
    if (!telling_ || step != step_.step) return;
    longest_quiet_ = std::max(longest_quiet_, loop_.now() - std::exchange(quiet_since_, loop_.now()));
    if (is_ending) telling_.reset();
  }

 private:
  // Again and again, since helpers keep it only in memory, and its parts may be flowing.
  Task<> keep_telling() {
    for (Duration pause = kQueueSlack;; pause = kKeepOpenPeriod) {
      co_await sleep(loop_, pause);
      step_.quiet_ms = to_ms(loop_.now() - quiet_since_);
      co_await tell_(step_);
    }
  }

  Loop& loop_;
  Tell tell_;
  StepBegun step_;
  Instant quiet_since_;
  Duration longest_quiet_{0};
  std::optional<Scope> telling_;
};

}  // namespace tp
