// Stores the summaries of steps that the pool is about to delete.
#pragma once

#include "results/reader/run.hpp"

namespace tp::upkeep {

// What becomes of a step whose summary finds no room, is damaged, or is on a shard that is away.
// `drop_snapshots` and `keep_last` must go on freeing room, but `keep_if` has promised the summary.
enum class WithoutSummary : uint8_t { kGoes, kStays };

// The steps may be deleted once this succeeds. Those that are deleted already are passed over. Blocks.
Result<> store_summaries(const Run& run, std::span<const StepRange> steps, WithoutSummary otherwise);

}  // namespace tp::upkeep
