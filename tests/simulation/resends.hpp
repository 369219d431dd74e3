#pragma once

#include "scene.hpp"

namespace tp::sim {

// Helpers are lost one after another, the first in a burst that fills their links, while the store hangs. The
// senders replace what they can, but may have kept little or nothing, die or pause. In the time that P1
// allows, every saved block must be safe from the next loss.
Task<> play_resends(Scene& scene);

}  // namespace tp::sim
