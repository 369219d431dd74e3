// The check of its runs that a process makes as it exits.
#pragma once

#include "base/result.hpp"

namespace tp {

// Only at its exit is it certain that a process has no more to send. So this connects once more for each run
// that it left on another thread, for a second time, or without asking the pool. The error is what closing
// would have reported, had it known.
Result<> check_at_exit();

}  // namespace tp
