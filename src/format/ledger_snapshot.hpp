// What a run's ledger held when it was put away in the store, by `close` or by stopping the pool.
#pragma once

#include "base/digest.hpp"
#include "format/visit.hpp"

namespace tp {

struct SavedBlock {
  StepIndex step = 0;
  Slot slot = 0;
  Digest digest;
  std::vector<uint64_t> holders;  // Their incarnations. Earlier releases wrote none.
  MSGPACK_DEFINE(step, slot, digest, holders)
};

// Tells apart the pools that use one store. Stored alone as FileKind::kClaim.
struct PoolName {
  std::string id;
  std::string place;  // Only shown to operators.
  MSGPACK_DEFINE(id, place)
};

// Stored as FileKind::kLedgerSnapshot. Of a run's snapshots, the one with the highest generation counts.
struct LedgerSnapshot {
  StepIndex published = 0;         // The steps before this index are published; later ones may be too.
  std::vector<SavedBlock> blocks;  // Of the later steps, ordered by step and slot.
  PoolName pool;                   // That wrote it. Empty from version 0.1.0.
  std::vector<Visit> visits;       // Of its writers.
  std::optional<StepIndex> last;   // Its writers have said that the run ends with this step.
  MSGPACK_DEFINE(published, blocks, pool, visits, last)
};

}  // namespace tp
