#pragma once

#include "faults/aim.hpp"

namespace tp::sim {

// The store takes nothing, or next to nothing, while helpers join, drain together, pause and restart.
Task<> play_swings(Scene& scene, Aim& aim);

}  // namespace tp::sim
