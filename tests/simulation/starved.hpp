// Plots in which computing takes time. The first shows an open bug.
#pragma once

#include "scene.hpp"

namespace tp::sim {

// The ranks of a machine share one core, and begin a burst at once. No helper is faulty or busy.
Task<> play_starved_ranks(Scene& scene);
// Private uplinks send a burst of small blocks to helpers that are short of CPU.
Task<> play_starved_pool(Scene& scene);

}  // namespace tp::sim
