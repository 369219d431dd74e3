// What `tidepool expire` does, in its own process or in a helper's.
#pragma once

#include "common/env/network.hpp"
#include "common/protocol/access.hpp"
#include "results/reader/reader.hpp"

namespace tp {

// A user may set the rules of their own runs, and see the one that the operator has set for them. Blocks.
Result<Printout> expire_as_ordered(const Reader& reader, const ExpireResults& order, const Principal& who);

}  // namespace tp
