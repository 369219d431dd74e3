// The digests of a published step's blocks or endings. A rank that has missed its answer sends again, and by
// these learns that it was saved. The pool may have deleted the step by then, so it keeps them. Calls block.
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

}  // namespace tp
