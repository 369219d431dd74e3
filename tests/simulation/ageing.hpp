// Plots about what comes with a pool's age. Each runs to the end of the seed.
#pragma once

#include "scene.hpp"

namespace tp::sim {

// A job that sends seldom keeps its ledger, and needs neither etcd nor the store. A dead job's run leaves,
// and comes back in time although a helper is paused.
Task<> play_idle(Scene& scene);

// The work that an open costs helpers must not grow with the number of other opens that wait.
Task<> play_herd(Scene& scene);
// Every helper restarts on a backup of etcd, from before one run moved on and another was closed.
Task<> play_restored(Scene& scene);

}  // namespace tp::sim
