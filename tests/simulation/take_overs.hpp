#pragma once

#include "run_seed.hpp"

namespace tp::sim {

// A pool's folders are copied in the middle of a step, and started on another etcd, perhaps a copy too, and
// beside new helpers. The first pool runs on or is silent. No copy may be let in, until the first pool is
// gone and the operator takes over, while requests of the first are still on their way to the store. A folder
// that moves within the pool needs no operator.
SeedReport run_take_overs(uint64_t seed, uint32_t failures, bool tracing);

}  // namespace tp::sim
