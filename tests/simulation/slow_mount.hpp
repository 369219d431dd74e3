#pragma once

#include "scene.hpp"

namespace tp::sim {

// The first member of a ledger has a slow mount of the store, and steps queue behind it.
Task<> play_slow_mount(Scene& scene);

}  // namespace tp::sim
