// What a rank and its uplink say to each other. Types 16 to 31. Their link loses nothing and keeps the order,
// for as long as it is open.
#pragma once

#include "common/protocol/send.hpp"

namespace tp {

// A declaration that the pool has accepted. Must precede a link's blocks and commits of the run.
struct Attach {
  static constexpr uint16_t kType = 16;
  Declaration declaration;
  MSGPACK_DEFINE(declaration)
};

// Has the uplink put a request to any helper. The reply is that helper's, as it came.
struct Forward {
  static constexpr uint16_t kType = 17;
  using Reply = std::string;
  RunId run;  // With its blocks in a step, it only picks the helper.
  uint32_t slots = 0;
  uint16_t type = 0;
  std::string request;
  uint32_t timeout_ms = 0;
  MSGPACK_DEFINE(run, slots, type, request, timeout_ms)
};

struct Joined {
  RunUid uid{};
  bool is_finished = false;
  bool is_unproved = false;
  MSGPACK_DEFINE(uid, is_finished, is_unproved)
};

// Declares a run in the pool, or joins it. It changes nothing in the uplink.
struct Join {
  static constexpr uint16_t kType = 18;
  using Reply = Joined;
  Declaration declaration;
  uint32_t timeout_ms = 0;
  bool awaits_store = false;  // As in Open.
  MSGPACK_DEFINE(declaration, timeout_ms, awaits_store)
};

// In a crowd, a rank asks before it compresses a block. Submit or Withdraw ends its turn.
struct AskTurn {
  static constexpr uint16_t kType = 28;
  using Reply = bool;  // False if it must ask again.
  uint64_t ticket = 0;
  uint32_t waited_ms = 0;
  MSGPACK_DEFINE(ticket, waited_ms)
};

// Answered once the block is staged, however long that takes, or with a permanent error. The bytes are the
// payload if they are few. Otherwise the uplink fetches them when it has room, perhaps more than once.
struct Submit {
  static constexpr uint16_t kType = 19;
  using Reply = Staged;
  uint64_t ticket = 0;  // The rank's own number.
  StepName step;
  RawBlock block;
  bool is_raw = false;  // Or else the bytes are a record.
  uint64_t bytes = 0;
  uint32_t waited_ms = 0;
  // The late holders of a block whose vote is decided. It goes first, and is answered as soon as it is
  // placed.
  Holders replaces;
  MSGPACK_DEFINE(ticket, step, block, is_raw, bytes, waited_ms, replaces)
};

// To the rank.
struct Fetch {
  static constexpr uint16_t kType = 20;
  uint64_t ticket = 0;
  MSGPACK_DEFINE(ticket)
};

// To the rank: its record waits for the link, and would leave sooner if it were smaller.
struct Shrink {
  static constexpr uint16_t kType = 27;
  uint64_t ticket = 0;
  bool has_left = false;  // So it would have to start again, and only the final record is of use.
  MSGPACK_DEFINE(ticket, has_left)
};

// The payload is the block's bytes. A record may have shrunk since it was submitted, or last supplied.
struct Supply {
  static constexpr uint16_t kType = 21;
  uint64_t ticket = 0;
  MSGPACK_DEFINE(ticket)
};

struct Withdraw {
  static constexpr uint16_t kType = 22;
  uint64_t ticket = 0;
  MSGPACK_DEFINE(ticket)
};

// The rank's word that the block is to be saved.
struct Commit {
  static constexpr uint16_t kType = 23;
  using Reply = Saved;
  StepName step;
  CommitBlocks::Block block;
  MSGPACK_DEFINE(step, block)
};

// To each rank that waits: the uplink lives, and this is why the rank's blocks are not staged.
struct Beat {
  static constexpr uint16_t kType = 24;
  std::map<uint64_t, std::string> reasons;  // By ticket.
  bool wants_answer = false;
  uint32_t every = 1;        // In a crowd, a rank's turn comes only once in so many times kBeat.
  bool lacks_cores = false;  // So ranks take turns at compressing.
  MSGPACK_DEFINE(reasons, wants_answer, every, lacks_cores)
};

// That answer: the rank is not paused.
struct Awake {
  static constexpr uint16_t kType = 26;
  MSGPACK_DEFINE()
};

// From each rank to its shared uplink, every kKeepOpenPeriod, so that a dead or silent one is replaced even
// between steps.
struct Keep {
  static constexpr uint16_t kType = 25;
  using Reply = NoReply;
  std::vector<RunId> runs;  // Newest last.
  MSGPACK_DEFINE(runs)
};

}  // namespace tp
