// Whether published steps read whole. A listing cannot tell, since a file may be damaged or cut short, so
// this reads all that a reader could and checks it against its checksums. It decodes no values. The calls
// block.
#pragma once

#include "results/reader/run.hpp"

namespace tp {

// For a step that the run's listing shows. kCorrupt names what is missing or damaged.
Result<> check_step(const Run& run, StepIndex index);

struct FailedStep {
  StepIndex index = 0;
  Error error;  // As from check_step().
};
// In order. `listed` is from list_steps(), and deleted steps are passed over. `checked` is called after each
// other step, on one thread at a time.
std::vector<FailedStep> find_failed_steps(
    const Run& run, std::span<const StepState> listed, const std::function<void()>& checked = [] {});

// kCorrupt if the store lacks a block that the snapshot has for a step which is not published.
Result<> check_saved_blocks(const Run& run, const LedgerSnapshot& snapshot);

}  // namespace tp
