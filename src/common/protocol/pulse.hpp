// A sender's word on whether its ranks wait, for `status` and the dashboard. It travels apart from the
// blocks, since those may reach no helper. Its absence tells the pool that the waits are unknown.
#pragma once

#include "common/async/rpc.hpp"
#include "common/format/declaration.hpp"
#include "common/protocol/cause.hpp"

namespace tp {

constexpr Duration kPulsePeriod = 2s;
constexpr Duration kLeastWait = 500ms;  // Any block waits a moment. It is also the period while one waits.

// The oldest block of a run that a sender has not saved. 0 if there is none.
struct RunWait {
  RunId run;
  uint32_t waited_ms = 0;
  std::string cause;
  WaitCause kind{};
  MSGPACK_DEFINE(run, waited_ms, cause, kind)
};

struct PulseAnswer {
  // How long packets have lately queued between this helper and those of other machines, if it has looked.
  std::optional<uint32_t> queue_ms;
  MSGPACK_DEFINE(queue_ms)
};

// To any active helper. Among those of one sender, the highest serial counts.
struct Pulse {
  static constexpr uint16_t kType = 69;
  using Reply = PulseAnswer;
  static constexpr size_t kMostRuns = 256;
  uint64_t sender = 0;  // Random.
  uint64_t serial = 0;
  std::vector<RunWait> runs;  // All that its ranks use. With none, this helper need not expect another.
  MSGPACK_DEFINE(sender, serial, runs)
};

// A writer keeps a small step to itself until it ends it, so the pool would not know of one that hangs or
// dies meanwhile. The first writer of a run tells any helper of a step that stays open, and that one tells
// the members of the run's ledger. It is only shown to operators.
struct StepBegun {
  static constexpr uint16_t kType = 175;
  using Reply = NoReply;
  RunId run;
  StepIndex step = 0;
  int64_t number = 0;
  int64_t quiet_ms = 0;  // Since it began the step, or last sent a part of it.
  int64_t usual_ms = 0;  // The longest such time in the step before.
  bool is_for_member = false;
  MSGPACK_DEFINE(run, step, number, quiet_ms, usual_ms, is_for_member)
};

}  // namespace tp
