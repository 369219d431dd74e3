// What a rank and a helper say to each other. Types 1 to 31. docs/protocol.md tells the order.
#pragma once

#include "async/rpc.hpp"
#include "format/record.hpp"
#include "protocol/names.hpp"
#include "protocol/view.hpp"

namespace tp {

// How often a helper tells a waiting caller that it is still at work.
constexpr Duration kHeartbeat = 50ms;

// For the fields that end in _ms.
inline uint32_t as_ms(Duration time) {
  return static_cast<uint32_t>(std::clamp<int64_t>(to_ms(time), 0, UINT32_MAX));
}

struct GetView {
  static constexpr uint16_t kType = 1;
  using Reply = View;
  MSGPACK_DEFINE()
};

struct Opened {
  View view;
  uint64_t first_group = 0;  // Follows the groups of earlier runs, so that runs share the pool evenly.
  uint64_t crowd = 0;        // How many blocks of one step of every open run fall to each helper.
  uint64_t new_blocks = 0;   // In one step of all the runs that were declared in the last minute.
  MSGPACK_DEFINE(view, first_group, crowd, new_blocks)
};

struct Open {
  static constexpr uint16_t kType = 2;
  using Reply = Opened;
  Declaration declaration;
  MSGPACK_DEFINE(declaration)
};

enum class Admission : uint8_t {
  kGranted = 0,
  kWait = 1,       // Others are ahead. Ask again.
  kElsewhere = 2,  // This helper takes no such block now.
  kMove = 3,       // Another helper has a shorter queue, or the block's neighbours.
};

struct Staged {
  std::optional<Binding> binding;  // Empty if the step is published already.
  Holders holders;
  MSGPACK_DEFINE(binding, holders)
};

struct OfferReply {
  int64_t view = 0;
  Admission admission = Admission::kWait;
  uint32_t wait_ms = 0;  // kWait: until its turn, roughly.
  std::string reason;
  uint64_t transfer = 0;
  std::vector<bool> has_chunk;   // kGranted: from an earlier attempt.
  uint32_t held_ms = 0;          // How long the offer was queued.
  Address move_to;               // kMove, and perhaps kElsewhere.
  std::optional<Staged> staged;  // kGranted: the values came with the offer, and staging was quick.
  bool stuck = false;            // kElsewhere: it has made no headway, which may hold for the others too.
  uint32_t grace_ms = 0;         // As in WaitReport.
  bool sound_first = false;      // kGranted: send at most one chunk until Sound has been answered with true.
  bool takes_lead = false;       // A Sound may have a payload, and `more`. Older helpers know neither.
  uint64_t machines = 0;         // Unless kGranted: that the pool is on.
  MSGPACK_DEFINE(view, admission, wait_ms, reason, transfer, has_chunk, held_ms, move_to, staged, stuck,
                 grace_ms, sound_first, takes_lead, machines)
};

// Why an offer stays queued.
enum class Queued : uint8_t { kBehindOthers = 0, kDisksBehind = 1 };

inline const char* describe(Queued why) {
  return why == Queued::kDisksBehind ? "the helper's disks are behind" : "other blocks are ahead";
}

// The progress that a helper reports on a queued offer. Older ranks read only its lowest byte.
struct WaitReport {
  Queued why = Queued::kBehindOthers;
  uint32_t grace_ms = 0;  // The helper may keep the block for so much longer, since others are busy too.

  [[nodiscard]] uint64_t packed() const { return uint64_t{grace_ms} << 8U | static_cast<uint64_t>(why); }
  static WaitReport unpacked(uint64_t progress) {
    return {static_cast<Queued>(progress & 0xffU), static_cast<uint32_t>(progress >> 8U)};
  }
};

// Raw values up to this size cost less to send than to ask about, so they are the offer's payload.
constexpr size_t kMostOfferedBytes = size_t{16} << 10;

constexpr Duration kLongestHold = 60s;  // That a helper queues an offer without answering it.

struct Offer {
  static constexpr uint16_t kType = 3;
  using Reply = OfferReply;
  BlockName block;
  Digest digest;
  Box box;
  StepLabel label;
  double value_range = 0;
  bool encoded = false;      // The rank will compress.
  uint32_t waited_ms = 0;    // Since its first attempt.
  uint32_t hold_ms = 0;      // How long the helper may queue the offer before it answers.
  uint32_t beat_ms = 0;      // How often it shows meanwhile that it lives. 0: never.
  uint32_t patience_ms = 0;  // How long the rank bears with a helper that makes no headway.
  Address left;              // A helper that has held this block up, and should not get its second copy.
  uint64_t group = 0;
  bool lost = false;       // Much of the rank's view is gone, so it asks to be sent to the group's helper.
  bool can_sound = false;  // Older ranks cannot.
  uint64_t machines = 0;   // That the rank's turn allows for. With far fewer, the offer is turned away.
  MSGPACK_DEFINE(block, digest, box, label, value_range, encoded, waited_ms, hold_ms, beat_ms, patience_ms,
                 left, group, lost, can_sound, machines)
};

// Tries the way that the block and its commit will take. It is answered once the helper has so many `chunks`:
// with true if that was within `clear_ms` of the grant. Otherwise the grant is void, and the rank offers the
// block again. The payloads of a grant's Sounds are its *lead*: the first bytes of the next chunk.
struct Sound {
  static constexpr uint16_t kType = 8;
  using Reply = bool;
  uint64_t transfer = 0;
  uint32_t heartbeat_ms = 0;
  uint64_t chunks = 0;
  uint32_t clear_ms = 0;
  bool more = false;  // If this one passes, a larger one follows.
  MSGPACK_DEFINE(transfer, heartbeat_ms, chunks, clear_ms, more)
};

// Sent on a grant, ahead of the chunks. Progress reports count the chunks received.
struct AwaitStaged {
  static constexpr uint16_t kType = 4;
  using Reply = Staged;
  uint64_t transfer = 0;
  uint32_t heartbeat_ms = 0;
  MSGPACK_DEFINE(transfer, heartbeat_ms)
};

// What the helper would have learned from the raw values of a chunk that the rank compressed.
struct ChunkSummary {
  Digest digest;
  Stats stats;
  uint64_t checksum = 0;  // Of the encoded bytes.
  MSGPACK_DEFINE(digest, stats, checksum)
};

// The payload is the chunk: raw, or encoded if there is a summary.
struct ChunkData {
  static constexpr uint16_t kType = 5;
  uint64_t transfer = 0;
  uint32_t chunk = 0;
  std::optional<ChunkSummary> summary;
  uint64_t lead_bytes = 0;  // The payload lacks so many at its start, which came with Sounds.
  MSGPACK_DEFINE(transfer, chunk, summary, lead_bytes)
};

struct Saved {
  int64_t view = 0;
  StepIndex published = 0;        // At least this many steps are.
  uint64_t crowd = 0;             // As in Opened.
  uint64_t helpers = 0;           // That share the crowd. The rank's own view may be old.
  uint64_t machines = 0;          // That those are on. 0 for a small run.
  std::optional<uint64_t> burst;  // How many blocks came at once with the run's last steps, if it knows.
  int64_t members_view = 0;       // Newer than `view` if the helper is behind.
  MSGPACK_DEFINE(view, published, crowd, helpers, machines, burst, members_view)
};

// The only message that can save a block. Any helper takes it, any number of times. With no binding it only
// compares the digest with the published step's.
struct Commit {
  static constexpr uint16_t kType = 6;
  using Reply = Saved;
  BlockName block;
  Digest digest;
  Staged staged;
  bool again = false;             // `staged` is old, so only one of its holders may take the commit.
  uint32_t age_ms = 0;            // Since the rank was first asked to send a block of this step.
  std::optional<uint64_t> group;  // Older ranks give none.
  MSGPACK_DEFINE(block, digest, staged, again, age_ms, group)
};

// A block has been held up at both addresses. The reply is true if one helper can be the cause.
struct IsOneFault {
  static constexpr uint16_t kType = 7;
  using Reply = bool;
  Address first;
  Address second;
  MSGPACK_DEFINE(first, second)
};

}  // namespace tp
