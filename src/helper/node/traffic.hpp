// What a helper has done for each of its most recent runs, for operators.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "common/protocol/admin.hpp"
#include "common/protocol/send.hpp"
#include "helper/node/step_clock.hpp"

namespace tp {

class TrafficLog {
 public:
  static uint64_t clock_ms(Instant time) { return to_ms(time.time_since_epoch()); }

  // A block's first copy has come. `wait` ran from its rank's first attempt until the grant.
  void staged(const RunId& run, StepIndex step, uint64_t raw_bytes, uint64_t encoded_bytes,
              Instant first_tried, Duration wait) {
    RunTraffic& totals = touch(run, step);
    ++totals.blocks;
    totals.raw_bytes += raw_bytes;
    totals.encoded_bytes += encoded_bytes;
    totals.wait_ms += std::chrono::round<std::chrono::milliseconds>(wait).count();
    totals.first_tried_ms += clock_ms(first_tried);
  }

  void saved(const RunId& run, StepIndex step, Duration stall, Instant now) {
    RunTraffic& totals = touch(run, step);
    if (step == totals.newest_step)  // At least 1, since 0 stands for none.
      totals.recent_wait_ms = std::max<uint64_t>({totals.recent_wait_ms, as_ms(stall), 1});
    const EndedStall ended{clock_ms(now), as_ms(stall), step};
    std::vector<EndedStall>& stalls = totals.stalls;
    while (!stalls.empty() && stalls.back().waited_ms <= ended.waited_ms) stalls.pop_back();
    if (!stalls.empty() && now - Instant(stalls.back().clock_ms * 1ms) < kStallGrain) return;
    forget_old(stalls, now);
    stalls.push_back(ended);
  }

  void published(const RunId& run, StepIndex step, Duration lag) {
    RunTraffic& totals = touch(run);
    ++totals.steps_published;
    totals.published_step = step;
    totals.recent_lag_ms = to_ms(lag);
  }

  [[nodiscard]] std::vector<RunTraffic> totals(Instant now) const {
    std::vector<RunTraffic> all;
    all.reserve(entries_.size());
    for (const auto& [run, entry] : entries_) {
      RunTraffic& totals = all.emplace_back(entry.totals);
      totals.run = run;
      forget_old(totals.stalls, now);
    }
    return all;
  }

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
  static constexpr size_t kMostRuns = 256;
  static constexpr Duration kStallLasts = 60s;
  static constexpr Duration kStallGrain = 100ms;

  struct Entry {
    RunTraffic totals;
    uint64_t touched = 0;
  };

  static void forget_old(std::vector<EndedStall>& stalls, Instant now) {
    std::erase_if(stalls,
                  [&](const EndedStall& old) { return now - Instant(old.clock_ms * 1ms) > kStallLasts; });
  }

  void keep(const StepClock& former) {
    constexpr size_t kMostOfARun = 4;
    if (former_.count(former.run()) == kMostOfARun) former_.erase(former_.lower_bound(former.run()));
    if (former_.size() == kMostOfARun * kMostRuns) former_.erase(former_.begin());
    former_.emplace(former.run(), former);
  }

  RunTraffic& touch(const RunId& run) {
    Entry& entry = entries_[run];
    entry.touched = ++touches_;
    if (entries_.size() > kMostRuns)
      entries_.erase(
          std::ranges::min_element(entries_, {}, [](const auto& other) { return other.second.touched; }));
    return entry.totals;
  }

  RunTraffic& touch(const RunId& run, StepIndex step) {
    RunTraffic& totals = touch(run);
    if (step > totals.newest_step) totals.recent_wait_ms = 0;
    totals.newest_step = std::max(totals.newest_step, step);
    return totals;
  }

  std::map<RunId, Entry> entries_;
  uint64_t touches_ = 0;
  std::set<StepClock*> clocks_;
  std::multimap<RunId, StepClock> former_;  // For the run's next clock here, or its next members.
};

}  // namespace tp
