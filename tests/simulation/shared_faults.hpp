// Plots in which several helpers have the same trouble. P6 says nothing of them, so each sets its own bound.
#pragma once

#include "scene.hpp"

namespace tp::sim {

// One of two failure domains has slower disks, though never late ones. Each block must still be in both.
Task<> play_slow_domain(Scene& scene);
// In a large burst two members of one run's ledger fall silent. Another run must soon go on.
Task<> play_no_quorum(Scene& scene);
// A crowded pool moves to other machines, and those that its ranks know are switched off.
Task<> play_dark(Scene& scene);

}  // namespace tp::sim
