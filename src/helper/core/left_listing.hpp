#pragma once

#include "helper/node/node.hpp"

namespace tp {

// Answers ListLeftRuns. It leaves out deleted runs, those of other pools, and those that `who` may not see.
Task<Result<LeftRuns>> list_left_runs(Node& node, std::string name, Principal who);
// The same, for the runs of all simulations whose names begin with `run`.
Task<Result<LeftRuns>> list_runs_named(Node& node, std::string run, Principal who);

}  // namespace tp
