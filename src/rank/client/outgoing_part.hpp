#pragma once

#include "rank/client/block.hpp"

namespace tp {

// A part or ending from common/format/part_builder.hpp, whose header has its step's index. It has no
// `values`.
OutgoingBlock outgoing_part(const Record& part);
// Gives it another index, which its digest does not cover.
void move_part(OutgoingBlock& part, StepIndex step);

}  // namespace tp
