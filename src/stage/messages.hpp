// What the holders of records say to each other, and the assembler to them. Types 48 to 55, and 58.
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

// The reply has those of the steps whose records the origin still means to pack, if its writes to the store
// succeed. Type 50 asked this of one step, and is not to be used again.
struct StillPacking {
  static constexpr uint16_t kType = 55;
  using Reply = std::vector<StepName>;
  Incarnation to{};
  std::vector<StepName> steps;
  MSGPACK_DEFINE(to, steps)
};

// Holders whose records go into one pack, and the one that writes it.
struct PackTeam {
  Address address;
  Incarnation writer{};
  uint64_t holders = 0;  // Or 0 if nobody knows how many will come.
  MSGPACK_DEFINE(address, writer, holders)
};

// Write now what you would pack of this step, and your copies of `slots`. Answered once they are durable.
struct Flush {
  static constexpr uint16_t kType = 51;
  using Reply = NoReply;
  StepName step;
  std::vector<Slot> slots;  // Ascending.
  HelperId to;              // Another helper at its address must not answer that it has nothing.
  std::optional<PackTeam> team;
  MSGPACK_DEFINE(step, slots, to, team)
};

// Asks for room in a shared pack. The reply is the pack's number, once the writer has the memory.
struct JoinPack {
  static constexpr uint16_t kType = 53;
  using Reply = uint64_t;
  Incarnation to{};
  StepName step;
  uint64_t holders = 0;  // PackTeam's.
  uint64_t bytes = 0;
  MSGPACK_DEFINE(to, step, holders, bytes)
};

// The payload is encoded records, end to end. Answered once they are durable in the store.
struct AddToPack {
  static constexpr uint16_t kType = 54;
  using Reply = NoReply;
  Incarnation to{};
  uint64_t pack = 0;
  std::vector<uint64_t> sizes;
  MSGPACK_DEFINE(to, pack, sizes)
};

// The reply is true if the helper's own prepare rounds are late.
struct AreRoundsLate {
  static constexpr uint16_t kType = 58;
  using Reply = bool;
  MSGPACK_DEFINE()
};

// The asker has this much waiting. The reply is how many of those bytes the helper will take. With no bytes,
// it only tells of its queue.
struct AskForRoom {
  static constexpr uint16_t kType = 52;
  using Reply = uint64_t;
  uint64_t bytes = 0;
  uint32_t wait_ms = 0;
  uint64_t offers = 0;
  bool waits_for_disks = false;
  uint32_t queued_ms = 0;  // Since its queue was last empty.
  Incarnation from{};
  int64_t sent_ms = 0;   // On the asker's steady clock. 0 from an older helper.
  uint64_t machine = 0;  // That sent the last offer in the queue.
  MSGPACK_DEFINE(bytes, wait_ms, offers, waits_for_disks, queued_ms, from, sent_ms, machine)
};

}  // namespace tp
