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
    Instant due;  // When its ranks would have called, had they not taken turns.
    uint64_t blocks = 0;
    uint64_t stands_for = 0;  // The blocks that the pool would get, if every helper had this one's share.
  };

  // Call it for each block of the helper's own groups. Of the `open` runs' blocks, it gives how many came in
  // one burst with either of the run's last two steps, or nothing if this helper has served no earlier one.
  std::optional<uint64_t> note(Step step, uint64_t open, size_t machines);
  // The same for another helper's group, from the run's last two steps before `index`.
  [[nodiscard]] std::optional<uint64_t> recall(const RunId& run, StepIndex index, uint64_t open,
                                               size_t machines) const;

 private:
  struct Seen {
    Step step;
    std::optional<uint64_t> burst;
  };

  // What the other steps stand for that would have kept the links busy without a break, with this one.
  [[nodiscard]] uint64_t company_of(const Step& step, size_t machines) const;

  std::deque<Seen> seen_;  // Newest first.
};

}  // namespace tp
