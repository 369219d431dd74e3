// What the store shows of a ledger that an earlier release may have left with members. Those releases did not
// record the members that took a ledger out of the store. These calls block.
#pragma once

#include "format/ledger_snapshot.hpp"
#include "node/entries.hpp"
#include "store/store.hpp"

namespace tp {

// True if an earlier release gave the ledger these members.
inline bool is_old(const LedgerConfig& config) { return !config.parked() && config.origin.id == ConfigId{}; }

enum class OldLedger : uint8_t {
  kAccountedFor,  // By a snapshot that has won, or a record of members.
  kClaimed,       // This pool has claimed its newest snapshot, and so most likely given it members.
  kUnsettled,     // This pool's parking of it has either lost, or been cut short.
  kEnded,         // The run is closed, adopted or another pool's.
};
// `parked` is the generation at which etcd has the ledger parked, or 0.
Result<OldLedger> find_old_ledger(Store& store, const RunId& run, const PoolName& pool, uint64_t parked);

// For a run that etcd does not have. kUnavailable while its ledger is with helpers that nothing names.
Result<> check_no_old_members(Store& store, const RunId& run, const PoolName& pool);

// True if the newest snapshot is free, and nobody has gone on from it.
Result<bool> lies_in_store(Store& store, const RunId& run);

// The ledger has gone on from the old copies whose base is `floor` or more.
struct OldMerge {
  Revision floor = 0;
  uint64_t generation = 0;         // Any later one is this release's.
  std::vector<ConfigId> outlived;  // These did not count either.
  MSGPACK_DEFINE(floor, generation, outlived)
};
// The first call counts.
Result<> note_old_merge(Store& store, const RunId& run, const PoolName& pool, const OldMerge& merge);
Result<std::optional<OldMerge>> read_old_merge(Store& store, const RunId& run, const PoolName& pool);

}  // namespace tp
