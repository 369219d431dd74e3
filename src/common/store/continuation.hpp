// A run never has two pools. So a run whose pool is gone goes on as a new one, as after a restart, and
// whatever that pool has acknowledged stays in the first.
#pragma once

#include "common/store/results.hpp"

namespace tp {

// Declares a run like `run`, under the run name `name`, unless this has been done. It begins after the last
// published step, or at the latest step before that in which every field is due. kConflict if the name is
// another run's. Blocks.
Result<RunInfo> continue_run(Store& store, const RunInfo& run, const std::string& name, RunUid uid);

}  // namespace tp
