// The size that a pool needs. No I/O.
//
// Load is counted as work, in helper-seconds, and dated to when the ranks first offered it. That does not
// depend on the pool's size: a small pool only serves the same burst later. The pool needs enough helpers
// that, for every stretch of recent time, the work which came in it is done within the stretch plus the
// target stall. A short stretch makes that a rule about bursts, and a long one a rule about utilisation.
#pragma once

#include <deque>
#include <map>

#include "common/env/loop.hpp"
#include "common/format/declaration.hpp"

namespace tp::scaling {

struct Limits {
  int least = 0;
  int most = 0;
  double stall_seconds = 2;   // How long a burst may take.
  double hold_seconds = 120;  // How long load is remembered at least, and the least time before a shrink.
};

Result<> check_limits(const Limits& limits);
// kInvalid if so few helpers cannot bear so many failures.
Result<> check_bears(int helpers, uint32_t failures);

struct RunLoad {
  double work_seconds = 0;
  double age_seconds = 0;  // The mean time from its blocks' first attempts to the end of the interval.
};

// What the pool did in one interval.
struct Load {
  Duration interval{0};
  std::map<RunId, RunLoad> runs;
  bool queued = false;         // Ranks waited for helpers, and not just helpers for ranks.
  bool store_trouble = false;  // Much of the pool cannot get rid of its records.
};

class Policy {
 public:
  Policy(const Limits& limits, int size);

  // Takes each interval in turn, and returns the size that the pool should have.
  int advance(const Load& load);
  // The helpers that the remembered load takes, with no margin.
  [[nodiscard]] double need() const { return need_for(false); }
  // True while it ignores the load, because of the store.
  [[nodiscard]] bool holding() const { return catching_up_ > 0; }

 private:
  struct Work {
    double arrived = 0;
    double served = 0;
    double seconds = 0;
    bool queued = false;
  };
  struct History {
    std::deque<Work> work;
    std::deque<double> gaps;  // The last few silences between its bursts.
    double last_active = 0;
  };

  void remember(const Load& load);
  void forget_old_work();
  [[nodiscard]] double need_for(bool only_queued) const;
  void decide();

  Limits limits_;
  int size_;
  double now_ = 0;  // In seconds, like the other times. It stands still while holding().
  double changed_ = 0;
  double catching_up_ = 0;
  std::map<RunId, History> runs_;
};

}  // namespace tp::scaling
