// Which of a run's published steps are there, deleted or lost. Every call blocks.
#pragma once

#include "common/store/deletions.hpp"
#include "common/store/results.hpp"

namespace tp {

enum class StepState : uint8_t { kThere, kDeleted, kLost };

// One entry for each step that the store proves to have been published, from index 0. A step whose manifest
// is there but damaged counts as there, and reports its own error.
Result<std::vector<StepState>> list_steps(Store& store, const RunInfo& run);

// The first step that may be deleted before the whole run is. Every step reads its static fields from index
// 0.
Result<StepIndex> first_unneeded(Store& store, const Declaration& declaration);

// A store that takes no write cannot be told that steps are deleted, except by deleting. So the run's intact
// mark goes, and then the files of its oldest steps. These are the steps that have gone so, with those
// before them. Either sign alone means nothing.
Result<StepRange> cleared_steps(Store& store, const RunInfo& run);
// The first releases wrote no such mark. Until the run is given one, its first claim stands in for it, if
// that can be spared.
Result<std::string> intact_mark(Store& store, const RunInfo& run);
// Does nothing if the run has one, or while steps depend on the absence of that claim.
Result<> give_intact_mark(Store& store, const RunInfo& run);
// What the mark holds. Nothing if the run has no file that can serve as one.
Result<std::optional<Buffers>> intact_mark_contents(Store& store, const RunInfo& run);
// True if there can be no cleared steps.
Result<bool> is_intact(Store& store, const RunInfo& run);

// Whether the step is cleared or marked as deleted, although it has this manifest.
Result<bool> is_deleted(Store& store, const RunInfo& run, const Manifest& manifest);
// The same, with marks that the caller has read.
Result<bool> is_deleted(Store& store, const RunInfo& run, const Manifest& manifest, const Marks& marks);

}  // namespace tp
