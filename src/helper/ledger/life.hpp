// The life of one helper's copy of one epoch, as a state machine. It is also the acceptor of the Paxos by
// which an epoch's members choose their successor. No I/O.
#pragma once

#include <variant>

#include "helper/node/epoch.hpp"

namespace tp {

// A copy only ever moves down this list.
enum class CopyStage : uint8_t {
  kOffered = 0,   // Installed. Its link is not known to be decided.
  kStranded = 1,  // The same, read back from a disk. It will never vote.
  kVoting = 2,
  kSealed = 3,
  kRetired = 4,  // A tombstone: it has no votes, and forwards to a later epoch.
  kGone = 5,
};

// A proposed successor, and the event that asks a member to accept it.
struct Nominee {
  Ballot ballot;
  Epoch epoch;
  bool is_heard = true;  // The driver has this member's promise, and so knows what it had accepted.
  MSGPACK_DEFINE(ballot, epoch, is_heard)
};

struct CopyLife {
  CopyStage stage = CopyStage::kOffered;
  Ballot promised;
  std::optional<Nominee> accepted;
  std::optional<Epoch> head;  // Once retired: the later epoch.
  MSGPACK_DEFINE(stage, promised, accepted, head)

  [[nodiscard]] bool is_decided() const { return stage >= CopyStage::kVoting; }
  [[nodiscard]] bool is_over() const { return stage >= CopyStage::kRetired; }
};

namespace copy_event {

struct Learned {  // That this epoch of the run is decided.
  Epoch epoch;
};
struct Stopped {};  // It must not vote any more: its helper has restarted, or a proposed end has lost.
struct Promise {    // A driver's seal.
  Ballot ballot;
};
struct Released {};  // The store has a later epoch, or the copy is no longer this pool's to keep.

}  // namespace copy_event

using CopyEvent = std::variant<copy_event::Learned, copy_event::Stopped, copy_event::Promise, Nominee,
                               copy_event::Released>;

enum class CopyEffect : uint8_t {
  kRefused,
  kNone,
  kChanged,
};

// The one entry for events. `own` is the copy's epoch.
CopyEffect advance_life(CopyLife& life, const Epoch& own, const CopyEvent& event);

// Before anyone is answered. A restart seals a copy anyway, and an accept counts only in the incarnation that
// promised or in the one that was installed.
inline bool must_be_synced(const CopyEvent& event) {
  return std::holds_alternative<copy_event::Learned>(event) || std::holds_alternative<Nominee>(event);
}

// Takes in what another of the copy's journal entries says. Their order makes no difference.
void join_lives(CopyLife& life, const CopyLife& other);

}  // namespace tp
