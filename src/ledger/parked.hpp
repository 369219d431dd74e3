// A ledger that lies in the store. These calls block.
#pragma once

#include "ledger/rules.hpp"
#include "store/store.hpp"

namespace tp {

struct ParkedLedger {
  uint64_t generation = 0;
  MergedLedger ledger;
};

// Raises `published` to the count of durable manifests, for a ledger that may have lost track of them.
// Tidies the last of them.
Result<ParkedLedger> catch_up(Store& store, const RunId& run, ParkedLedger parked);

// Racing drivers may offer different snapshots for one generation. Each is a valid one, and the first counts.
Result<> write_parked(Store& store, const RunEntry& run, uint64_t generation, const MergedLedger& ledger,
                      const PoolName& pool);
// False if the run's folder is out of the store. Otherwise gives it any snapshot that was written while it
// was.
Result<bool> take_back(Store& store, const RunEntry& run);

// Generation 0 is a run that is new to etcd. The store may know it all the same, from an earlier pool.
Result<ParkedLedger> read_parked(Store& store, const RunId& run, uint64_t generation);

// What the ledger held when it last came out of the store, as the answer of a member that any other outbids.
Result<LedgerState> read_origin(Store& store, const RunId& run);

// Claims the run for `pool`, and reads its newest snapshot: another pool may have parked it after
// `generation`. kClosed if the store has the run closed.
Result<ParkedLedger> take_parked(Store& store, const RunId& run, uint64_t generation, const PoolName& pool);

}  // namespace tp
