// A table's static columns are in the run's first step, and its others may be in any. Unless they have one
// length, the same row of two columns is not the same thing.
#pragma once

#include "helper/node/node.hpp"
#include "helper/publish/draft.hpp"
#include "helper/publish/pipeline.hpp"

namespace tp {

// Gives the draft a fault if one of its columns differs in length from a static one that it does not replace.
Task<Result<>> check_static_columns(Node& node, RunRef run, StepDraft& draft, PublishPipeline& pipeline);

}  // namespace tp
