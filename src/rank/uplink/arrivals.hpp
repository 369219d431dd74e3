// How long a small block may wait for others to share its piece. A piece costs some thirty messages and five
// syncs, whatever it holds, so a crowd whose blocks come one by one would swamp its machine and the pool.
#pragma once

#include <map>

#include "common/protocol/names.hpp"
#include "common/protocol/tuning.hpp"

namespace tp {

class Arrivals {
 public:
  static constexpr size_t kLeastCrowd = 16;

  void add_rank(const RunId& run) { ++runs_[run].ranks; }
  void remove_rank(const RunId& run) {
    if (--runs_.at(run).ranks == 0) runs_.erase(run);
  }

  // For a rank's first block of a step; no other waits. Nor does that of the last rank, or of one that is
  // behind, since the step waits for those.
  [[nodiscard]] Duration note_first_block(const StepName& step, Instant now) {
    Run& run = runs_.at(step.run);
    if (run.come == 0 || step.step > run.step) run = {run.ranks, step.step, now};
    if (step.step < run.step || ++run.come >= run.ranks || run.ranks < kLeastCrowd) return 0ms;
    return std::min((now - run.began) / 2, kLongestHold);
  }

 private:
  struct Run {
    size_t ranks = 0;
    StepIndex step = 0;  // The newest.
    Instant began;
    size_t come = 0;
  };

  std::map<RunId, Run> runs_;
};

}  // namespace tp
