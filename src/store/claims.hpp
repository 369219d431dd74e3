// Which pool serves a run. Two ledgers for one run would each save blocks that the other does not know, so a
// pool must claim the newest snapshot, by an exclusive create, before it gives the ledger members. A run
// can therefore pass to another pool only while its ledger is parked. Every call blocks.
#pragma once

#include <chrono>

#include "store/results.hpp"

namespace tp {

struct Claimable {
  StoredSnapshot newest;
  bool mine = false;  // The pool has claimed it already.
};

// kConflict if another pool has the run. `parked` is the generation at which this pool's etcd has the ledger
// parked, or 0.
Result<Claimable> check_claim(Store& store, const RunId& run, const PoolName& pool, uint64_t parked);
// The same, and claims the snapshot.
Result<Claimable> claim_run(Store& store, const RunId& run, const PoolName& pool, uint64_t parked);
// Like check_claim(), but first decides a claim that a failed create has left undecided.
Result<Claimable> decide_claim(Store& store, const RunId& run, const PoolName& pool, uint64_t parked);
// For a ledger that version 0.1.0 gave members, without a claim, and that has reached `generation`.
Result<> claim_live_run(Store& store, const RunId& run, const PoolName& pool, uint64_t generation);
// Far more generations than a ledger goes through between two snapshots.
constexpr uint64_t kAdoptionLeap = 10'000'000;
// How long a member goes on voting after the store has shown no adoption.
constexpr std::chrono::nanoseconds kClaimLasts = std::chrono::seconds(5);

// Says that the ledger is parked at this snapshot. The snapshot alone does not: its handover may have lost.
Result<> free_run(Store& store, const RunId& run, uint64_t generation);

// The pool of the newest snapshot, if the store proves that the run was given a claim of generation 0 which
// that snapshot has made needless. That claim itself may be gone.
Result<std::optional<PoolName>> heir_of_first_claim(Store& store, const RunId& run);

enum class Currency : uint8_t {
  kCurrent,
  kSuperseded,  // The ledger has had members since, which may have saved more.
  kUnknown,     // Version 0.1.0 wrote it, and left no trace when it went on from there.
};
Result<Currency> currency_of(Store& store, const RunId& run, const StoredSnapshot& stored);

}  // namespace tp
