// What a helper has done for each of its most recent runs, for operators.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "node/step_clock.hpp"
#include "protocol/admin.hpp"

namespace tp {

class TrafficLog {
 public:
  static uint64_t clock_ms(Instant time) { return to_ms(time.time_since_epoch()); }

  // The block is `now` on two disks. `wait` ran from its rank's first attempt until the grant.
  void staged(const RunId& run, StepIndex step, uint64_t raw_bytes, uint64_t encoded_bytes,
              Instant first_tried, Duration wait, Instant now) {
    RunTraffic& totals = touch(run);
    if (step > totals.newest_step) totals.recent_wait_ms = 0;
    totals.newest_step = std::max(totals.newest_step, step);
    ++totals.blocks;
    totals.raw_bytes += raw_bytes;
    totals.encoded_bytes += encoded_bytes;
    totals.wait_ms += std::chrono::round<std::chrono::milliseconds>(wait).count();
    totals.recent_wait_ms = std::max<uint64_t>(totals.recent_wait_ms, to_ms(now - first_tried));
    totals.first_tried_ms += clock_ms(first_tried);
  }

  void published(const RunId& run, StepIndex step, Duration lag) {
    RunTraffic& totals = touch(run);
    ++totals.steps_published;
    totals.published_step = step;
    totals.recent_lag_ms = to_ms(lag);
  }

  [[nodiscard]] std::vector<RunTraffic> totals() const {
    std::vector<RunTraffic> all;
    all.reserve(entries_.size());
    for (const auto& [run, entry] : entries_) all.emplace_back(entry.totals).run = run;
    return all;
  }

  // A clock is reported on from add() until remove().
  void add(const StepClock& clock) { clocks_.insert(&clock); }
  void remove(const StepClock& clock) { clocks_.erase(&clock); }

  [[nodiscard]] std::vector<RunBacklog> backlogs(Instant now) const {
    std::vector<RunBacklog> all;
    all.reserve(clocks_.size());
    for (const StepClock* clock : clocks_) all.push_back(clock->backlog(now));
    std::ranges::sort(all, {}, &RunBacklog::run);
    return all;
  }

 private:
  static constexpr size_t kMostRuns = 256;

  struct Entry {
    RunTraffic totals;
    uint64_t touched = 0;
  };

  RunTraffic& touch(const RunId& run) {
    Entry& entry = entries_[run];
    entry.touched = ++touches_;
    if (entries_.size() > kMostRuns)
      entries_.erase(
          std::ranges::min_element(entries_, {}, [](const auto& other) { return other.second.touched; }));
    return entry.totals;
  }

  std::map<RunId, Entry> entries_;
  uint64_t touches_ = 0;
  std::set<const StepClock*> clocks_;
};

}  // namespace tp
