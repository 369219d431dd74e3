#pragma once

#include "faults/helper_faults.hpp"

namespace tp::sim {

// For `span`, ledgers must move again and again, while links come and go and drivers are held up or killed
// between their messages. So drivers meet each other's promises and accepts, and members with old disks.
Task<> breed_rivals(Scene& scene, Aim& aim, HelperFaults& helper, Duration span);

}  // namespace tp::sim
