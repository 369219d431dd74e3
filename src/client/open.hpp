#pragma once

#include "client/rank.hpp"

namespace tp {

// Sends OPEN to a random seed and, if that is slow or fails, to others too, until one answers or the time is
// up.
Task<Result<Opened>> open_run(Rank& rank, Open request, Duration timeout);

}  // namespace tp
