// Copies a run's files under a new uid. Nobody knows that uid yet, so a copy that is cut short is no run. The
// calls block.
#pragma once

#include "results/reader/run.hpp"

namespace tp::restore {

using Progress = std::function<void(const std::string&)>;

// Writes all but the ledger, the mark of its closing and a pointer, and leaves out the steps from the index
// `end` on. Then it checks each published step there. kCorrupt names those that do not read whole.
Result<Run> copy_run(const Run& from, Store& store, const RunId& to, const Progress& progress,
                     StepIndex end = kMaxSteps);

// Removes the folder of a run that no name leads to.
Result<> discard_run(Store& store, const RunId& run);

}  // namespace tp::restore
