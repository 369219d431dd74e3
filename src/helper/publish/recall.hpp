// What was saved in a step that is published.
#pragma once

#include "common/store/step_digests.hpp"
#include "helper/node/node.hpp"

namespace tp {

// At least those of `slots`: from the memory of the ledger's members, or else from the manifest.
Task<Result<Digests>> recall_digests(Node& node, RunRef run, StepIndex step, std::vector<Slot> slots);

}  // namespace tp
