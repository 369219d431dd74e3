#pragma once

#include "rank/client/block.hpp"

namespace tp {

// A part or ending from common/format/part_builder.hpp, whose header has its step's index. It has no
// `values`.
OutgoingBlock outgoing_part(const Record& part);

}  // namespace tp
