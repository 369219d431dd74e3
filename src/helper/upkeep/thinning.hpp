// Which steps the pool deletes. Both calls block, look at a bounded number of steps, and move the note on
// only past steps whose files are gone, so that an interrupted deletion is finished.
#pragma once

#include "helper/upkeep/series.hpp"

namespace tp::upkeep {

constexpr StepIndex kMostStepsInAVisit = 512;

struct Thinned {
  uint64_t steps = 0;
  bool has_more = false;               // It stopped at the limit.
  std::optional<int64_t> due_unix_ms;  // When the next step grows too old.
};

// Deletes those before `end` whose fields all have `drop_snapshots`, and all their results in `series`.
Result<Thinned> drop_snapshots(const Run& run, std::map<uint32_t, Series>& series, StepIndex end,
                               UpkeepNote& note);

struct Horizon {
  StepIndex needed = 0;   // No step from this one on may go.
  StepIndex counted = 0;  // The last steps are counted back from here.
  int64_t unix_ms = 0;
};

Result<Thinned> expire_steps(const Run& run, const Expiry& rule, const Horizon& now, UpkeepNote& note);

// For a closed run whose steps have all expired, by a rule that keeps none. Steps that were deleted early
// count as expired, so this checks the run's own age. It stays if it has blocks that can be salvaged.
Result<Thinned> expire_run(const Run& run, const Expiry& rule, int64_t unix_ms, UpkeepNote& note);

}  // namespace tp::upkeep
