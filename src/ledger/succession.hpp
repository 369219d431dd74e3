// The store's record of which helpers have had each ledger. etcd may be emptied or restored from a backup,
// and then knows nothing of a ledger, or names members that gave it up long ago. These calls block.
#pragma once

#include "format/ledger_snapshot.hpp"
#include "node/entries.hpp"
#include "store/store.hpp"

namespace tp {

// Call it only after the swap has won. Returns the configuration that counts for that generation: the first.
Result<LedgerConfig> record_members(Store& store, const RunId& run, const LedgerConfig& config,
                                    const PoolName& pool);

// Also true if its declaration is damaged or lost.
Result<bool> is_declared(Store& store, const RunId& run);
// False if the run's folder has been removed from the store since, and perhaps been made anew.
Result<bool> has_origin(Store& store, const RunId& run, const Origin& origin);

// Where the ledger is, as far as the store knows: with the members that this pool recorded last, or parked if
// there is a later snapshot. What it returns is durable.
Result<LedgerConfig> newest_in_store(Store& store, const RunId& run, const PoolName& pool);

// The members in the newest record of any other pool. None if there is none.
Result<std::vector<Identity>> foreign_members(Store& store, const RunId& run, const PoolName& pool);

// The entry as it should be, if the store shows that the run has moved on from it.
Result<std::optional<RunEntry>> newer_in_store(Store& store, const RunEntry& run, const PoolName& pool);

}  // namespace tp
