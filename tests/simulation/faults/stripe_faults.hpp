#pragma once

#include "faults/helper_faults.hpp"

namespace tp::sim {

// Of one stripe's parity and records. Empty if no running helper has a stripe.
std::vector<Host*> holders_of_a_stripe(Scene& scene);

// Waits for a stripe. Then one of its helpers loses its disk while others are silent or drain, and the store
// may be down.
Task<> break_stripe(Scene& scene, HelperFaults& faults);

}  // namespace tp::sim
