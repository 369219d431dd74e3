// Tells launches apart and names their runs, in the store, so that each has a run of its own. Every call
// blocks.
#pragma once

#include "env/network.hpp"
#include "protocol/find_run.hpp"
#include "store/store.hpp"

namespace tp {

struct Placing {
  uint64_t launch = 0;  // Among those with one mark, counted from 0.
  bool is_first = false;
  MSGPACK_DEFINE(launch, is_first)
};

struct PlacedRun {
  Placing placing;
  std::string run;
};

// Empty if it cannot be told yet. A machine joins a launch only if that has been alive since the machine's
// own ranks were started. `now_ms` is the helper's time when the request came.
Result<std::optional<PlacedRun>> find_run(Store& store, const FindRun& request, const Principal& who,
                                          int64_t now_ms);
Result<> note_life(Store& store, const RunId& mark, uint64_t launch, int64_t now_ms);

}  // namespace tp
