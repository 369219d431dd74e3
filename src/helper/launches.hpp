// Tells launches apart and names their runs, in the store, so that each has a run of its own. Every call
// with a store blocks.
#pragma once

#include "async/rpc.hpp"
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
  bool is_new = false;  // This request has given the launch its run.
};

// From the helper that has given a launch its run to all others, so that late ranks find the run while the
// store is down. It is sent once, and kept in memory.
struct LaunchNews {
  static constexpr uint16_t kType = 87;
  using Reply = NoReply;
  FindRun request;
  std::string user;
  int64_t asked_ms = 0;
  uint64_t launch = 0;
  std::string run;
  MSGPACK_DEFINE(request, user, asked_ms, launch, run)
};

// Empty unless the request, which has the same mark, is from that launch.
std::optional<PlacedRun> recall(const LaunchNews& news, const FindRun& request, int64_t now_ms);

// Empty if it cannot be told yet. A machine joins a launch only if that has been alive since the machine's
// own ranks were started. `now_ms` is the helper's time when the request came.
Result<std::optional<PlacedRun>> find_run(Store& store, const FindRun& request, const Principal& who,
                                          int64_t now_ms);
Result<> note_life(Store& store, const RunId& mark, uint64_t launch, int64_t now_ms);

}  // namespace tp
