// What helpers say to each other about staging. Types 48, 52, 53 and 58.
#pragma once

#include "async/rpc.hpp"
#include "protocol/admin.hpp"
#include "protocol/names.hpp"

namespace tp {

// The payload is encoded records of one step, end to end. Answered once they are synced.
struct Copy {
  static constexpr uint16_t kType = 48;
  using Reply = NoReply;
  Incarnation to{};
  std::vector<uint64_t> sizes;
  MSGPACK_DEFINE(to, sizes)
};

// For Depot::placed().
struct Placed {
  static constexpr uint16_t kType = 53;
  StepName step;
  std::vector<RecordKey> keys;
  Holders holders;
  MSGPACK_DEFINE(step, keys, holders)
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
