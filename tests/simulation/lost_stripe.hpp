#pragma once

#include "faults/aim.hpp"

namespace tp::sim {

// A record that has parity loses its disk before its step is complete. In half of the seeds a sibling's
// holder is down too, for so long that the stripe goes to the store. The step must be published, with no
// block lost.
Task<> play_lost_stripe(Scene& scene, Aim& aim);

}  // namespace tp::sim
