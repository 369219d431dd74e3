// The checks of a run that are made when its writers can send no more.
#pragma once

#include "common/format/declaration.hpp"
#include "common/pool/pool_file.hpp"

namespace tp {

// A process that has closed a run may open it again. So this connects once more as it exits, to give up its
// seats and to name a gap. An error is a step that no writer is left to complete.
Result<> check_at_exit();

// For an open run whose job has ended. It waits while the pool publishes the complete steps. kInvalid if a
// step cannot be published, unless a writer that may be of another job has the run open.
Result<> check_ended_job(const std::filesystem::path& path, const PoolFile& pool,
                         const Declaration& declaration, bool may_have_other_jobs);

}  // namespace tp
