// What proves that a published step was deleted, and not damaged. No one empty or absent file does. Every
// call blocks.
//
// A deleted step has an empty manifest, so that it is never published again, and a mark that was written
// first. Earlier versions wrote no mark, but left none of the step's files.
#pragma once

#include "format/declaration.hpp"
#include "store/store.hpp"

namespace tp {

// The indexes from `from` to just below `to`.
struct StepRange {
  StepIndex from = 0;
  StepIndex to = 0;
  [[nodiscard]] bool has(StepIndex step) const { return from <= step && step < to; }
};

// Replaces the marks that this one covers.
Result<> mark_deleted(Store& store, const RunId& run, const StepRange& steps);

// Those of the steps with an empty manifest that were deleted. The manifests of the others are damaged.
Result<std::vector<StepIndex>> deleted_among(Store& store, const RunId& run,
                                             std::span<const StepIndex> emptied);

}  // namespace tp
