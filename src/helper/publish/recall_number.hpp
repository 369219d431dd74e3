#pragma once

#include "helper/node/node.hpp"

namespace tp {

// The number that its writers gave a whole step that is published, and may have been deleted since.
Task<Result<int64_t>> recall_number(Node& node, RunRef run, StepIndex step);

}  // namespace tp
