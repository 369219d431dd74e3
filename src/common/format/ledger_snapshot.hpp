// What a run's ledger held when it was put away in the store, and what readers need of its epochs.
#pragma once

#include "common/base/digest.hpp"
#include "common/format/visit.hpp"

namespace tp {

struct SavedBlock {
  StepIndex step = 0;
  Slot slot = 0;
  Digest digest;
  std::vector<uint64_t> holders;  // Their incarnations. Earlier releases wrote none.
  MSGPACK_DEFINE(step, slot, digest, holders)
};

// Tells apart the pools that use one store.
struct PoolName {
  std::string id;
  std::string place;  // Only shown to operators.
  MSGPACK_DEFINE(id, place)
};

// Raise it whenever a step that used to be refused for good can be published.
constexpr uint32_t kRulesOfPublishing = 3;

// Why a complete step does not publish.
struct StepProblem {
  std::string message;
  std::vector<Slot> at_fault;
  bool permanent = false;
  bool rests = false;      // The pool can do nothing about it, so it keeps no ledger from being parked.
  bool is_damage = false;  // It lasts until somebody mends the store.
  uint32_t rules = 0;      // The kRulesOfPublishing by which it is permanent.
  MSGPACK_DEFINE(message, at_fault, permanent, rests, is_damage, rules)
};

enum class EpochKind : uint8_t {
  kParked = 0,
  kOpen = 1,
  kClosing = 2,  // Its members take no votes, and publish what they have.
  kClosed = 3,
};

constexpr bool has_members(EpochKind kind) { return kind == EpochKind::kOpen || kind == EpochKind::kClosing; }

// The start of a file of FileKind::kEpoch.
struct EpochLink {
  uint64_t number = 0;
  EpochKind kind = EpochKind::kParked;
  uint64_t snapshot = 0;
  MSGPACK_DEFINE(number, kind, snapshot)
};

// Stored as FileKind::kLedgerSnapshot, under the number of the epoch that it was made for. It counts only if
// that epoch was decided.
struct LedgerSnapshot {
  StepIndex published = 0;         // The steps before this index are published; later ones may be too.
  std::vector<SavedBlock> blocks;  // Of the later steps, ordered by step and slot.
  PoolName pool;                   // That wrote it, if its release claimed snapshots.
  std::vector<Visit> visits;       // Of its writers.
  std::optional<StepIndex> last;   // Its writers have said that the run ends with this step.
  StepProblem problem;             // With step `published`.
  MSGPACK_DEFINE(published, blocks, pool, visits, last, problem)
};

}  // namespace tp
