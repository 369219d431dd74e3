// Publishing a step takes several round trips to the store, and steps must appear in order. So one helper
// works on consecutive steps side by side. They pass each gate in their order, and once one drops out, so do
// all behind it. No I/O.
#pragma once

#include <array>
#include <map>

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/format/whole_step.hpp"
#include "common/protocol/names.hpp"

namespace tp {

class PublishPipeline {
 public:
  enum class Gate : uint8_t {
    kComplete,  // Its votes are decided.
    kDated,     // Its manifest has its time.
    kVisible,
  };

  using Marks = Attributes;  // The `missing_value` of each field that has one.

  // The step before `first` must be visible. `earlier` may be the run's last pipeline.
  PublishPipeline(Loop& loop, StepIndex first, const PublishPipeline* earlier = nullptr)
      : loop_(loop), unknown_steps_(first), moved_(loop) {
    next_.fill(first);
    if (earlier == nullptr || earlier->next_at(Gate::kVisible) != first) return;
    unknown_steps_ = earlier->unknown_steps_;
    marks_ = earlier->marks_;
    static_columns = earlier->static_columns;
  }

  std::optional<std::vector<WholeField>> static_columns;  // The run's, once a step has needed them.

  // True once all steps before `step` have passed the gate, but for the last `slack`. False if it is out.
  Task<bool> reach(Gate gate, StepIndex step, StepIndex slack = 0) {
    while (has(step) && next_at(gate) + slack < step) co_await moved_.until(Instant::max());
    co_return has(step);
  }
  void pass(Gate gate, StepIndex step) {
    next_.at(static_cast<size_t>(gate)) = step + 1;
    if (gate == Gate::kDated) last_dated_ = loop_.now();
    if (gate == Gate::kVisible) {
      marks_ = marks_through(step);
      given_marks_.erase(step);
      told_.erase(told_.begin(), told_.lower_bound(step));
    }
    moved_.notify();
  }
  // Whether the step before has the same attributes. Each step must tell the digest of its own, if it has
  // any.
  Task<bool> repeats(StepIndex step, std::optional<Digest> attributes) {
    told_[step] = attributes;
    moved_.notify();
    while (attributes && has(step) && next_at(Gate::kVisible) < step && !told_.contains(step - 1))
      co_await moved_.until(Instant::max());
    const auto before = told_.find(step - 1);
    co_return attributes&& before != told_.end() && before->second == attributes;
  }
  // The marks of so many of the run's first steps are known only to the store.
  [[nodiscard]] StepIndex unknown_steps() const { return unknown_steps_; }
  void learn(Marks of_unknown_steps) {
    marks_.merge(of_unknown_steps);
    unknown_steps_ = 0;
  }
  // Those that hold in the step, unless it is out. Each step must tell those that it gives.
  Task<Marks> marks_at(StepIndex step, Marks given) {
    given_marks_[step] = std::move(given);
    moved_.notify();
    for (StepIndex next = next_at(Gate::kVisible); next < step; ++next) {
      while (has(step) && next_at(Gate::kVisible) <= next && !given_marks_.contains(next))
        co_await moved_.until(Instant::max());
    }
    co_return marks_through(step);
  }
  // This step and all after it drop out.
  void cut(StepIndex step) {
    end_ = std::min(end_, step);
    moved_.notify();
  }

  [[nodiscard]] bool has(StepIndex step) const { return step < end_; }
  [[nodiscard]] StepIndex next_at(Gate gate) const { return next_.at(static_cast<size_t>(gate)); }
  // When a step last passed that gate.
  [[nodiscard]] Instant last_dated() const { return last_dated_; }

 private:
  [[nodiscard]] Marks marks_through(StepIndex step) const {
    Marks marks = marks_;
    for (auto one = given_marks_.begin(); one != given_marks_.end() && one->first <= step; ++one) {
      for (const auto& [field, mark] : one->second) marks[field] = mark;
    }
    return marks;
  }

  Loop& loop_;
  std::array<StepIndex, 3> next_{};
  Instant last_dated_ = Instant::min();
  StepIndex end_ = std::numeric_limits<StepIndex>::max();
  std::map<StepIndex, std::optional<Digest>> told_;
  std::map<StepIndex, Marks> given_marks_;
  StepIndex unknown_steps_;
  Marks marks_;  // Of the visible steps after those.
  Signal moved_;
};

using PipelineRef = std::shared_ptr<PublishPipeline>;

}  // namespace tp
