// What a helper has done for each run, for operators.
#pragma once

#include <map>

#include "protocol/admin.hpp"

namespace tp {

class TrafficLog {
 public:
  void staged(const RunId& run, StepIndex step, uint64_t raw_bytes, uint64_t encoded_bytes,
              uint64_t waited_ms) {
    Entry& entry = entries_[run];
    if (step > entry.newest_step) entry.totals.recent_wait_ms = 0;
    entry.newest_step = std::max(entry.newest_step, step);
    ++entry.totals.blocks;
    entry.totals.raw_bytes += raw_bytes;
    entry.totals.encoded_bytes += encoded_bytes;
    entry.totals.recent_wait_ms = std::max(entry.totals.recent_wait_ms, waited_ms);
  }

  void published(const RunId& run, Duration lag) {
    RunTraffic& totals = entries_[run].totals;
    ++totals.steps_published;
    totals.recent_lag_ms = to_ms(lag);
  }

  [[nodiscard]] std::vector<RunTraffic> totals() const {
    std::vector<RunTraffic> all;
    for (const auto& [run, entry] : entries_) all.emplace_back(entry.totals).run = run;
    return all;
  }

 private:
  struct Entry {
    RunTraffic totals;
    StepIndex newest_step = 0;
  };
  std::map<RunId, Entry> entries_;
};

}  // namespace tp
