// Which runs send at the same time, judged by when the steps that a helper has served were due. No I/O.
#pragma once

#include <deque>
#include <optional>

#include "env/loop.hpp"
#include "format/declaration.hpp"

namespace tp {

class Bursts {
 public:
  struct Step {
    RunId run;
    StepIndex index = 0;
    Instant due;          // When its ranks would have called, had they not taken turns.
    uint64_t blocks = 0;  // That the pool would get, if every helper had this one's share.
  };

  // Call it for each block. Gives the blocks of the larger of the bursts that the run's last two steps were
  // part of, or nothing if this helper has served no earlier one.
  std::optional<uint64_t> note(Step step, size_t machines);

 private:
  struct Seen {
    Step step;
    std::optional<uint64_t> burst;
  };

  [[nodiscard]] std::optional<uint64_t> judge(const RunId& run, size_t machines) const;
  // The blocks of all the steps that would have kept the links busy without a break, with this one among
  // them.
  [[nodiscard]] uint64_t burst_around(const Step& step, size_t machines) const;

  std::deque<Seen> seen_;  // Newest first.
};

}  // namespace tp
