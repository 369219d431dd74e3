// Which of a simulation's runs gives each step of its timeline. Once a run has published, it replaces every
// older run from its first step on. Deleting it, or its steps, does not undo that: the older run's later
// steps belong to a history that the job abandoned. Every call blocks.
#pragma once

#include "results/reader/run.hpp"

namespace tp {

// A run that has a bearing on the timeline.
struct PastRun {
  Run run;
  bool deleted = false;            // It had published, and still replaces older runs.
  int64_t first_step = INT64_MIN;  // Only a Tenure's successor has it.
};

// The stretch of the timeline that falls to a run which is not deleted.
struct Tenure {
  Run run;
  bool has_steps = false;            // It has published a step of that stretch, which may be gone since.
  std::optional<PastRun> successor;  // The newer run at whose first step the stretch ends.
  int64_t first_step = INT64_MIN;    // It stays so until a run of whole steps has completed one.

  [[nodiscard]] bool is_superseded(int64_t step) const { return successor && step >= successor->first_step; }
};

// The steps that one run gives to a timeline, ascending.
struct TimelinePart {
  Run run;
  std::vector<int64_t> steps;
};

// Oldest first, as `history` is. It lists no run's steps, unless a first manifest is absent.
Result<std::vector<Tenure>> tenures_in(std::span<const PastRun> history);

// No part is empty.
Result<std::vector<TimelinePart>> parts_of(std::span<const Tenure> tenures);

// The run that the timeline takes this step from, if that run has it. kNotFound if no run can.
Result<Run> source_of(std::span<const Tenure> tenures, int64_t step);

// Published steps that a restart has taken out of the timeline, and that nothing stands in for.
struct SupersededSteps {
  Run run;
  PastRun successor;
  std::vector<int64_t> steps;  // Ascending, and not empty.
};

// `parts` is from parts_of(). A step that several runs have is named once, for the newest.
Result<std::vector<SupersededSteps>> superseded_in(std::span<const Tenure> tenures,
                                                   std::span<const TimelinePart> parts);

// A sentence that names them, and the way to get them.
std::string to_string(const SupersededSteps& superseded);

}  // namespace tp
