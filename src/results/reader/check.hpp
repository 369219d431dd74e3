// Whether published steps read whole. A listing cannot tell, since a file may be damaged or cut short, so
// this reads all that a reader could and checks it against its checksums. It decodes no values. The calls
// block.
#pragma once

#include "results/reader/run.hpp"

namespace tp {

// For a step that the run's listing shows. kCorrupt names what is missing or damaged.
Result<> check_step(const Run& run, StepIndex index);

struct DamagedStep {
  StepIndex index = 0;
  std::string cause;
};
// `listed` is from list_steps(). Deleted steps are passed over. It fails only if the store does.
Result<std::vector<DamagedStep>> find_damaged_steps(const Run& run, std::span<const StepState> listed);

}  // namespace tp
