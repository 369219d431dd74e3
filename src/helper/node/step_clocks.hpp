// The clocks of the ledgers that a helper is a member of, and those that wait for a ledger which moves.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "helper/node/step_clock.hpp"

namespace tp {

class StepClocks {
 public:
  // A clock is reported on from add() until remove().
  void add(StepClock& clock) {
    const auto [first, end] = former_.equal_range(clock.run());
    for (auto former = first; former != end; ++former) clock.inherit(former->second);
    former_.erase(first, end);
    clocks_.insert(&clock);
  }
  void remove(StepClock& clock) {
    clocks_.erase(&clock);
    keep(clock);
  }

  // Another helper's clock. This one's may still be that of the old ledger, or be yet to start.
  void inherit(const StepClock& former) {
    for (StepClock* clock : clocks_) {
      if (clock->run() == former.run()) clock->inherit(former);
    }
    keep(former);
  }
  void forget_former_clocks(const RunId& run) { former_.erase(run); }

  // Null unless this helper is a member of the run's ledger.
  [[nodiscard]] const StepClock* clock_of(const RunId& run) const {
    const auto found = std::ranges::find(clocks_, run, &StepClock::run);
    return found == clocks_.end() ? nullptr : *found;
  }

  // All that it knows of when the run's blocks came.
  [[nodiscard]] std::vector<StepAges> ages(const RunId& run, Instant now) const {
    std::vector<StepAges> all;
    for (const StepClock* clock : clocks_) {
      if (clock->run() == run) all.push_back(clock->ages(now));
    }
    const auto [first, end] = former_.equal_range(run);
    for (auto former = first; former != end; ++former) all.push_back(former->second.ages(now));
    std::erase_if(all, [](const StepAges& ages) { return !ages.quiet_ms; });
    return all;
  }

  [[nodiscard]] std::vector<RunBacklog> backlogs(Instant now) const {
    std::vector<RunBacklog> all;
    all.reserve(clocks_.size());
    for (const StepClock* clock : clocks_) all.push_back(clock->backlog(now));
    std::ranges::sort(all, {}, &RunBacklog::run);
    return all;
  }

 private:
  void keep(const StepClock& former) {
    constexpr size_t kMostRuns = 256;
    constexpr size_t kMostOfARun = 4;
    if (former_.count(former.run()) == kMostOfARun) former_.erase(former_.lower_bound(former.run()));
    if (former_.size() == kMostOfARun * kMostRuns) former_.erase(former_.begin());
    former_.emplace(former.run(), former);
  }

  std::set<StepClock*> clocks_;
  std::multimap<RunId, StepClock> former_;  // For the run's next clock here, or its next members.
};

}  // namespace tp
