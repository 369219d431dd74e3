// What the writers of runs of whole steps send. An errand's slot is a seat, and one that is sent `once` is
// abandoned before its ending.
#pragma once

#include "workload.hpp"

namespace tp::sim {

// Declares its runs in the history.
Workload plan_whole_steps(History& history);

// In a run's badly tiled step, its first writer gives another than the rest.
int64_t number_of(const RunFacts& run, StepIndex step, uint32_t seat);

// The ending is last. The same for the same arguments. Notes their versions in the history.
std::vector<OutgoingBlock> make_parts(History& history, const BlockName& seat, uint32_t variant);

}  // namespace tp::sim
