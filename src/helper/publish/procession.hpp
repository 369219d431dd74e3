// Consecutive steps of a run that one helper publishes side by side. They pass each gate in their order, and
// once one drops out, so do all behind it. No I/O.
#pragma once

#include <array>
#include <map>

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/protocol/names.hpp"

namespace tp {

class Procession {
 public:
  enum class Gate : uint8_t {
    kComplete,  // Its votes are decided.
    kDated,     // Its manifest has its time.
    kVisible,
  };

  // The step before `first` must be visible.
  Procession(Loop& loop, StepIndex first) : moved_(loop) { next_.fill(first); }

  // True once all steps before `step` have passed the gate, but for the last `slack`. False if it is out.
  Task<bool> reach(Gate gate, StepIndex step, StepIndex slack = 0) {
    while (has(step) && next_at(gate) + slack < step) co_await moved_.until(Instant::max());
    co_return has(step);
  }
  void pass(Gate gate, StepIndex step) {
    next_.at(static_cast<size_t>(gate)) = step + 1;
    if (gate == Gate::kVisible) attributes_.erase(attributes_.begin(), attributes_.lower_bound(step));
    moved_.notify();
  }
  // Whether the step before has the same attributes. Each step must tell the digest of its own, if it has
  // any.
  Task<bool> repeats(StepIndex step, std::optional<Digest> attributes) {
    attributes_[step] = attributes;
    moved_.notify();
    while (attributes && has(step) && next_at(Gate::kVisible) < step && !attributes_.contains(step - 1))
      co_await moved_.until(Instant::max());
    const auto before = attributes_.find(step - 1);
    co_return attributes&& before != attributes_.end() && before->second == attributes;
  }
  // This step and all after it drop out.
  void cut(StepIndex step) {
    end_ = std::min(end_, step);
    moved_.notify();
  }

  [[nodiscard]] bool has(StepIndex step) const { return step < end_; }
  [[nodiscard]] StepIndex next_at(Gate gate) const { return next_.at(static_cast<size_t>(gate)); }

 private:
  std::array<StepIndex, 3> next_{};
  StepIndex end_ = std::numeric_limits<StepIndex>::max();
  std::map<StepIndex, std::optional<Digest>> attributes_;
  Signal moved_;
};

using ProcessionRef = std::shared_ptr<Procession>;

}  // namespace tp
