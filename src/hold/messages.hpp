// What the holders of records say to each other, and the assembler to them. Types 49, 51 and 55.
#pragma once

#include "async/rpc.hpp"
#include "protocol/admin.hpp"
#include "protocol/names.hpp"

namespace tp {

// These records are durable in the store, or their step is published.
struct Stored {
  static constexpr uint16_t kType = 49;
  StepName step;
  std::vector<RecordKey> keys;
  MSGPACK_DEFINE(step, keys)
};

// The reply has those of the steps that the helper still means to pack, if its writes to the store succeed.
struct StillPacking {
  static constexpr uint16_t kType = 55;
  using Reply = std::vector<StepName>;
  Incarnation to{};
  std::vector<StepName> steps;
  MSGPACK_DEFINE(to, steps)
};

constexpr Duration kWritingHeartbeat = 100ms;

// Write now what you would pack of this step, and your copies of `slots`. Answered once they are durable.
struct Flush {
  static constexpr uint16_t kType = 51;
  using Reply = NoReply;
  StepName step;
  std::vector<Slot> slots;  // Ascending.
  HelperId to;              // Another helper at its address must not answer that it has nothing.
  MSGPACK_DEFINE(step, slots, to)
};

}  // namespace tp
