// Deletes results, for `rm` and the pool alike. Each call may be interrupted at any point, and finishes its
// work when it is made again. A step reads as deleted from the moment that one of its files goes, or as
// damaged if a full store cannot record that, so no reader sees half a step. Its manifest stays or becomes a
// tombstone, so no helper publishes it again.
#pragma once

#include <set>

#include "results/reader/run.hpp"

namespace tp {

struct Removed {
  uint64_t steps = 0;
  uint64_t bytes = 0;
  bool kept_first = false;  // It was asked for, but holds static fields.
  // Set if the store still takes no write. The steps read as deleted, and the next deletion records that.
  std::optional<Error> unrecorded;
  // Set if a shard did not answer. The steps read as deleted, and a later deletion frees their room there.
  std::optional<Error> away;
  std::set<StepIndex> undigested;  // These keep their manifests meanwhile, since their indexes are there.
};

// Deletes the published steps whose numbers are below `before`, except a first step that holds static
// fields, and those after the first `published`. Their summaries go too. Safe while the run goes on.
Result<Removed> remove_steps(const Run& run, int64_t before, StepIndex published = kMaxSteps);

// The same for steps that are known to be published, by their indexes, and their summaries stay. It lists no
// other step, so it suits callers that delete a few at a time. A first step with static fields must not be
// among them. If no older step is left, it works in a store that takes no write too.
Result<Removed> remove_published(const Run& run, std::span<const StepRange> steps, bool are_oldest);

// Deletes every step, published or not, and hides the run. Its declaration, tombstones and marks stay, so
// that its name is never used again, and the steps that it superseded stay out of the timeline. kInvalid
// unless the run is closed.
Result<Removed> remove_run(const Run& run);
Error still_open(const RunId& run);

// Of a deleted run: what goes after its mark is written, and so may be left by an interruption.
Result<bool> has_remains(const Run& run);
Result<Removed> remove_remains(const Run& run);

// Of a deleted run: from now on the timeline is as if it had never been.
Result<> restore_older_runs(const Run& run);

// For a run that its pool has closed to ranks, and marks as closed only once it has stored all its blocks.
// Deletes those that are there so far, which makes room for the rest. It says nothing of steps to come, since
// a restored etcd may open the run again.
Result<Removed> remove_stored_so_far(const Run& run);

}  // namespace tp
