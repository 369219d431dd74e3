// A sender's word on whether its ranks wait, for `status` and the dashboard. It travels apart from the
// blocks, since those may reach no helper. Its absence tells the pool that the waits are unknown.
#pragma once

#include "common/async/rpc.hpp"
#include "common/format/declaration.hpp"

namespace tp {

constexpr Duration kPulsePeriod = 2s;
constexpr Duration kLeastWait = 500ms;  // Any block waits a moment. It is also the period while one waits.

// The oldest block of a run that a sender has not saved. 0 if there is none.
struct RunWait {
  RunId run;
  uint32_t waited_ms = 0;
  std::string cause;
  MSGPACK_DEFINE(run, waited_ms, cause)
};

// To any active helper. Among those of one sender, the highest serial counts.
struct Pulse {
  static constexpr uint16_t kType = 69;
  using Reply = NoReply;
  static constexpr size_t kMostRuns = 256;
  uint64_t sender = 0;  // Random.
  uint64_t serial = 0;
  std::vector<RunWait> runs;  // All that its ranks use. With none, this helper need not expect another.
  MSGPACK_DEFINE(sender, serial, runs)
};

}  // namespace tp
