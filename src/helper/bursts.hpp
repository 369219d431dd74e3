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
    Instant due;         // When its ranks would have called, had they not taken turns.
    Duration need{0};    // Of this machine's link.
    Duration of_all{0};  // The same for one step of every open run.
  };

  // Call it for each block. Gives the percentage of all open runs' blocks that came in one burst with either
  // of the run's last two steps, or nothing if this helper has served no earlier one.
  std::optional<uint8_t> note(Step step);

 private:
  struct Seen {
    Step step;
    std::optional<uint8_t> percent;
  };

  [[nodiscard]] std::optional<uint8_t> judge(const RunId& run) const;
  // The need of all the steps that would have kept the link busy without a break, with this one among them.
  [[nodiscard]] Duration burst_around(const Step& step) const;

  std::deque<Seen> seen_;  // Newest first.
};

}  // namespace tp
