// The second half of a send.
#pragma once

#include "client/rank.hpp"

namespace tp {

// Sends COMMIT to `first` and, on silence or failure, to other helpers too, until one answers or the deadline
// passes. An error that is not permanent leaves the block in doubt. `first` is left alone with it only
// briefly once its budget for the block has ended, at `first_due`.
Task<Result<Saved>> commit_block(Rank& rank, Commit request, Address first, Instant first_due,
                                 Instant deadline);

}  // namespace tp
