// Clears a published step's folder of refused and duplicate packs. These calls block.
#pragma once

#include "common/protocol/names.hpp"
#include "common/store/shards.hpp"
#include "common/store/step_verdict.hpp"

namespace tp {

// If the verdict lets copies go, the step's manifest and files are then durable, and its garbage is gone.
Result<StepVerdict> judge_and_tidy(RunFolder& store, const StepName& step);
// The same, and true if copies may go. False for a run that has left the store.
Result<bool> tidy_if_published(Store& store, const StepName& step);

// For a writer of a step that will never be published. True if the whole run is deleted. The step's folder
// is then empty.
Result<bool> clear_if_deleted(Store& store, const StepName& step);
inline Result<> tidy_if_deleted(Store& store, const StepName& step) {
  return clear_if_deleted(store, step).map([](bool /*deleted*/) {});
}

// `kept` must be the files of the step's durable manifest.
Result<> remove_all_but(RunFolder& store, const StepName& step, const std::vector<std::string>& kept);
// The same on one shard, which is all that it asks.
Result<> tidy_shard(Store& store, ShardId shard, const StepName& step, const std::vector<std::string>& kept);

}  // namespace tp
