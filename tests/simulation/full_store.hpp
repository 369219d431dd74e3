#pragma once

#include "scene.hpp"

namespace tp::sim {

// Ranks run ahead of a late one until the store and the staging space are full. Drains and repairs then take
// what is left. The blocks that complete each run's next step must get in all the same, and so every step.
Task<> play_full_store(Scene& scene);

}  // namespace tp::sim
