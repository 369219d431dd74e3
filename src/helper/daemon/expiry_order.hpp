// What `tidepool expire` does, in its own process or in a helper's.
#pragma once

#include "common/env/network.hpp"
#include "common/protocol/access.hpp"
#include "results/reader/reader.hpp"

namespace tp {

// A user may set the rules of their own runs, and see the one that the operator has set for them. Blocks.
Result<Printout> expire_as_ordered(Store& store, const ExpireResults& order, const Principal& who);

// The run that an order names. kDenied if it is another user's.
Result<Run> run_if_permitted(Store& store, const SeenRun& seen, const Principal& who);

}  // namespace tp
