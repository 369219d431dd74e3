// What counts towards a user's quota, and how much of that they cannot delete yet. No I/O.
#pragma once

#include <map>

#include "common/format/declaration.hpp"

namespace tp {

// What a run has of steps that are not published.
struct WaitingBytes {
  uint64_t bytes = 0;
  StepIndex newest = 0;
  MSGPACK_DEFINE(bytes, newest)

  void add(const WaitingBytes& more) {
    bytes += more.bytes;
    newest = std::max(newest, more.newest);
  }
};
using WaitingByRun = std::map<RunUid, WaitingBytes>;

// In the store.
struct StoredBytes {
  uint64_t all = 0;
  uint64_t of_empty_runs = 0;  // Those that have never had a step.
  WaitingByRun waiting;
};

}  // namespace tp
