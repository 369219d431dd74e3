// Which of a simulation's runs is the newest.
#pragma once

#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

// The RunInfo::sequence for a new run: above that of every other run in the store, also if folders have been
// removed or copied in. Blocks.
Result<uint64_t> next_sequence(Store& store, const RunId& run);
// The same, from a listing of the simulation's folder.
Result<uint64_t> next_sequence(Store& store, const RunId& run, std::span<const StoreEntry> entries);

// Sorts the runs of one simulation, oldest first. A restored copy has its original's sequence. Among such
// runs the deleted ones come first, so that they hide none, and a copy before those that it was put beside.
Result<> sort_by_age(Store& store, std::vector<RunInfo>& runs);
// Before a copy gets its name. Unless it replaces a run of its sequence, whose place it takes, it comes
// before all of those. So what the simulation's name stands for does not change.
Result<> note_age_of_copy(Store& store, const RunInfo& copy);
constexpr const char* kBesideFolder = "beside";  // In the copy's folder.

}  // namespace tp
