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

}  // namespace tp
