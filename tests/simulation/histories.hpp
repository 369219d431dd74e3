// The plot about a name that stands for one history after another.
#pragma once

#include "run_seed.hpp"

namespace tp::sim {

// Jobs write to one name. Between them its folder is renamed, or replaced by a backup and restored, while
// some requests to the store are held up until the next job is at work. The other plots' checks take a name
// for one run, so this has its own.
SeedReport run_histories(uint64_t seed, uint32_t failures, bool tracing);

}  // namespace tp::sim
