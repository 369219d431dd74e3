// What the holders of records say to each other, and the assembler to them. Types 48 to 55.
#pragma once

#include "async/rpc.hpp"
#include "protocol/admin.hpp"
#include "protocol/names.hpp"

namespace tp {

// Names a record among its holders: the helper that sent the copies, and its own number for the record.
struct CopyId {
  Incarnation origin{};
  uint64_t serial = 0;
  auto operator<=>(const CopyId&) const = default;
  MSGPACK_DEFINE(origin, serial)
};

// The payload is an encoded record. Answered once it is synced.
struct Copy {
  static constexpr uint16_t kType = 48;
  using Reply = NoReply;
  Incarnation to{};
  CopyId id;
  MSGPACK_DEFINE(to, id)
};

// These records are durable in the store, or their step is published.
struct Stored {
  static constexpr uint16_t kType = 49;
  StepName step;
  std::vector<CopyId> ids;
  MSGPACK_DEFINE(step, ids)
};

// True if the origin still means to pack records of this step, and its writes to the store succeed.
struct StillPacking {
  static constexpr uint16_t kType = 50;
  using Reply = bool;
  Incarnation to{};
  StepName step;
  MSGPACK_DEFINE(to, step)
};

// Write now what you would pack of this step, and your copies of `slots`. Answered once they are durable.
struct Flush {
  static constexpr uint16_t kType = 51;
  using Reply = NoReply;
  StepName step;
  std::vector<Slot> slots;  // Ascending.
  HelperId to;              // Another helper at its address must not answer that it has nothing.
  MSGPACK_DEFINE(step, slots, to)
};

// The asker has this much waiting. The reply is how many of those bytes the helper will take.
struct AskForRoom {
  static constexpr uint16_t kType = 52;
  using Reply = uint64_t;
  uint64_t bytes = 0;
  uint32_t wait_ms = 0;
  MSGPACK_DEFINE(bytes, wait_ms)
};

}  // namespace tp
