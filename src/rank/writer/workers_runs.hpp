// The default runs that a rank's forked workers have opened. The rank gives up their seats as it exits.
#pragma once

#include "common/format/visit.hpp"

namespace tp {

struct WorkersRun {
  std::string pool_file;
  Declaration declaration;
  Seat seat;
  MSGPACK_DEFINE(pool_file, declaration, seat)
};

// In a process that may be a rank, before it forks.
void expect_workers();
// In a worker. It has no effect in one that was not forked, or past 8 MiB of runs.
void tell_rank_of(const WorkersRun& run);
// Empty in any process but the one that has expected workers.
std::vector<WorkersRun> workers_runs();
// The same as asking whether there are any, but it allocates nothing.
bool has_workers_runs();

}  // namespace tp
