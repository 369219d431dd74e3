#pragma once

#include "scene.hpp"

namespace tp::sim {

// Kills or pauses the machine's uplink, which must run. Destroying the task ends the fault.
Task<> fail_uplink(Scene& scene, Machine& machine, Duration time);

}  // namespace tp::sim
