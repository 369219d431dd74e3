// Tells the pool which runs' ranks are alive, so that those runs do not go idle between their steps.
#pragma once

#include "rank/uplink/pool_calls.hpp"

namespace tp {

// The runs that one rank has used last. A program that goes through runs one after another must not keep all.
class RecentRuns {
 public:
  void note_use(const RunId& run);
  [[nodiscard]] const std::vector<RunId>& runs() const { return runs_; }

 private:
  std::vector<RunId> runs_;  // Newest last.
};

// Never ends. `in_use` gives the runs to keep. It tells the pool now and then, and soon after `news` rings.
Task<> keep_runs_open(Loop& loop, PoolCalls& calls, std::function<std::set<RunId>()> in_use, Bell news);

}  // namespace tp
