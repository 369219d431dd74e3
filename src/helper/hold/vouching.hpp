// Whether a block can still be had, as a commit must know before it answers. Both holders may have gone since
// they gave their receipts, and parity is worth only as much as the holders of its other records.
#pragma once

#include "common/protocol/find_parts.hpp"
#include "helper/hold/holdings.hpp"
#include "helper/hold/presence.hpp"

namespace tp {

// For each block, whether one of its holders or their heirs show that they can give the block. Only questions
// that leave after this call count. Once some blocks are confirmed, the others get a few times as long as has
// passed since the commit `came`, and all have until the deadline at most.
Task<std::vector<bool>> confirm_blocks(Node& node, Presence& presence, StepName step,
                                       std::vector<HeldBlock> blocks, Instant came, Instant deadline);

// The answer of a helper that holds parity, or has left records to others.
Task<> answer_can_give(Node& node, Presence& presence, const Holdings& holdings, const Stripes& stripes,
                       CanYouGive question, Caller caller);

}  // namespace tp
