// While the store is down, other helpers stand in for it.
#pragma once

#include "hold/holdings.hpp"
#include "hold/hooks.hpp"

namespace tp {

// Copies the step's records that have lost a partner. A drainer passes them all on, and drops them. It stops
// at the first failure.
Task<> keep_safe(Node& node, Holdings& holdings, const DepotHooks& hooks, StepName step);

}  // namespace tp
