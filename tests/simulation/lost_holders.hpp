// Plots in which one fault takes a block's holder between its receipt and the answer to its commit, while the
// block's other holders are slow to vouch for it, or refuse to. No send may end in doubt.
#pragma once

#include "scene.hpp"

namespace tp::sim {

// One of eight failure domains is lost, paused or cut off, in a burst that the helpers' links limit.
Task<> play_lost_domain(Scene& scene);
// The same in a long burst. Without the fault, the pool lacks that domain from the start.
Task<> play_peak(Scene& scene, bool with_fault);
// The same, with senders that keep no stripes for repairs.
Task<> play_peak_unkept(Scene& scene, bool with_fault);
// A helper fails just after another's disk has recovered, and is still distrusted.
Task<> play_mended_disk(Scene& scene);

}  // namespace tp::sim
