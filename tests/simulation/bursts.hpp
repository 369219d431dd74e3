// Plots in which blocks queue.
#pragma once

#include "scene.hpp"

namespace tp::sim {

// One helper's link is narrow throughout a burst of small blocks.
Task<> play_burst(Scene& scene);
// No helper is faulty, but one sending machine has blocks for all of a large pool, and a narrow link. In some
// seeds most of the pool leaves meanwhile. Private uplinks get a wider link, unless they are asked for on the
// narrow one, where they are known to end in doubt.
Task<> play_wide(Scene& scene, bool private_and_narrow);
// Those private uplinks all begin at one instant, while other ranks of their machine commit and most of the
// pool drains.
Task<> play_jam(Scene& scene, bool is_dense);

// These are played twice, and only what the fault adds counts as stall. Without the fault, the pool never has
// the faulty helper. The workload is the same.
using ComparedPlot = Task<> (*)(Scene& scene, bool with_fault);

// A burst queues for seconds on seven healthy helpers. An eighth has a slow link.
Task<> play_long_queue(Scene& scene, bool with_fault);
// The same with raw blocks from private uplinks, whose ranks change them after BUSY. It shows an open bug.
Task<> play_long_tail(Scene& scene, bool with_fault);
// New private uplinks fill their machine's link, and one helper's is narrow. It shows an open bug too.
Task<> play_full_link(Scene& scene, bool with_fault);
// Most of a briefly saturated pool drains, and one of those that stay is cut off.
Task<> play_shrink(Scene& scene, bool with_fault);
// One run overloads the pool while small runs send beside it, and one helper is slow.
Task<> play_hog(Scene& scene, bool with_fault);
// A burst queues for seconds, and one machine's uplink is killed or paused.
Task<> play_lost_uplink(Scene& scene, bool with_fault);

}  // namespace tp::sim
