#pragma once

#include "scene.hpp"

namespace tp::sim {

// The disks of one of three large domains hang. A new run must get a ledger, and its members be able to
// drain.
Task<> play_hung_domain(Scene& scene);

}  // namespace tp::sim
