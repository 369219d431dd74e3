// Writers of the release before this one only named a long value that they had sent with an earlier step.
// Steps that they saved may still wait to be published.
#pragma once

#include "common/format/part.hpp"
#include "common/store/store.hpp"

namespace tp {

// The values that these stand for, as far as the first `published` steps have them. Blocks.
Result<StepAttributes> recall_attributes(Store& store, const RunId& run, StepIndex published,
                                         const RepeatedAttributes& repeated);

}  // namespace tp
