// What a helper has done for each of its most recent runs, for operators.
#pragma once

#include <algorithm>
#include <map>

#include "common/protocol/admin.hpp"
#include "common/protocol/send.hpp"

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
};

}  // namespace tp
