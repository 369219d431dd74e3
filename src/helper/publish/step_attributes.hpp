// What a whole step's draft needs of the attributes of earlier steps.
#pragma once

#include "helper/node/node.hpp"
#include "helper/publish/draft.hpp"
#include "helper/publish/pipeline.hpp"

namespace tp {

// Those that any writer has given, in this step or before. They mean nothing if the step has dropped out.
Task<Result<FieldMarks>> find_marks(Node& node, StepName step, FieldMarks given, PublishPipeline& pipeline);

// Leaves the draft with the attributes that it may change, each with its value.
Task<Result<>> settle_attributes(Node& node, StepName step, StepDraft& draft, PublishPipeline& pipeline);

}  // namespace tp
