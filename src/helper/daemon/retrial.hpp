// A run that is stuck on a step goes idle, and no writer may ever open it again.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

// Brings back the pool's idle runs whose next step was refused by the rules of an earlier release. Each
// helper runs it as it starts, and the first few of the ring act.
Task<> retry_refused_steps(Node& node);

}  // namespace tp
