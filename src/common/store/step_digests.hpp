// The digests of a published step's blocks or endings. A rank that has missed its answer sends again, and by
// these learns that it was saved. The step may be deleted by then, so they are kept. Calls block.
#pragma once

#include "common/base/digest.hpp"
#include "common/format/declaration.hpp"
#include "common/store/store.hpp"

namespace tp {

using Digests = std::map<Slot, Digest>;

// Nothing if the step was deleted, and they were not kept.
Result<std::optional<Digests>> read_step_digests(Store& store, const Declaration& declaration,
                                                 StepIndex step);

// Call it before the step is deleted. It does nothing for one that is deleted or damaged.
Result<> keep_step_digests(Store& store, const Declaration& declaration, StepIndex step);

// The step after the last one that was deleted, if a pool that wrote no receipts for windows deleted it. Else
// 0.
Result<StepIndex> thinned_without_receipts(Store& store, const RunId& run);

}  // namespace tp
