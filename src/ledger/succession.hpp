// The store's record of which helpers have had each ledger. etcd may be emptied or restored from a backup,
// and then knows nothing of a ledger, or names members that gave it up long ago. These calls block.
#pragma once

#include "format/ledger_snapshot.hpp"
#include "node/entries.hpp"
#include "store/store.hpp"

namespace tp {

std::string records_folder(const RunId& run);

// Call it only after the swap has won. Returns the configuration that counts for that generation: the first.
Result<LedgerConfig> record_members(Store& store, const RunId& run, const LedgerConfig& config,
                                    const PoolName& pool);

// Earlier releases recorded each configuration under the id of the one before. These follow `config` in turn.
Result<std::vector<LedgerConfig>> old_successors(Store& store, const RunId& run, LedgerConfig config);

// Also true if its declaration is damaged or lost.
Result<bool> is_declared(Store& store, const RunId& run);

enum class Whereabouts : uint8_t {
  kInStore,
  kRemoved,   // Its folder is gone.
  kReplaced,  // Another run has its name.
};
// Of the run that a ledger belongs to, and of the one that an entry describes.
Result<Whereabouts> whereabouts_of(Store& store, const RunId& run, const Origin& origin);
Result<Whereabouts> whereabouts_of_entry(Store& store, const RunEntry& run);

// Where the ledger is, as far as the store knows: with the members that this pool recorded last, or parked if
// there is a later snapshot. What it returns is durable.
Result<LedgerConfig> newest_in_store(Store& store, const RunId& run, const PoolName& pool);

// The newest record of any other pool, or of this one under a former name. Parked if there is none.
Result<LedgerConfig> foreign_members(Store& store, const RunId& run, const PoolName& pool);

// The entry as it should be, if the store shows that the run has moved on from it.
Result<std::optional<RunEntry>> newer_in_store(Store& store, const RunEntry& run, const PoolName& pool);

}  // namespace tp
