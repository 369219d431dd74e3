// What a whole step's draft needs of the attributes of earlier steps.
#pragma once

#include "helper/node/node.hpp"
#include "helper/publish/draft.hpp"
#include "helper/publish/procession.hpp"

namespace tp {

// Leaves the draft with the attributes that it may change, each with its value. Holds its fields against the
// `missing_value` that any writer has given them, in this step or before.
Task<Result<>> settle_attributes(Node& node, StepName step, StepDraft& draft, Procession& procession);

}  // namespace tp
