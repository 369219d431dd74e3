// A step with no field due has no block that could be refused, yet its manifest takes room. Two blocks can
// ask for billions of those.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/user_meter.hpp"

namespace tp {

// Charges such a step to the run's owner, or says why it is not to be published now. The steps up to `end`
// follow it.
Task<std::optional<StepProblem>> charge_empty_step(Node& node, UserMeter& users, RunRef run, StepIndex step,
                                                   StepIndex end);

}  // namespace tp
