// The store's record of where each ledger has gone. etcd may be restored from a backup, and then names
// members that gave the ledger up long ago. These calls block.
#pragma once

#include "node/entries.hpp"
#include "store/store.hpp"

namespace tp {

// Call it only after the swap has won.
Result<> record_successor(Store& store, const RunId& run, ConfigId old, const LedgerConfig& next);

// The entry as it should be, if the store shows that the run has moved on from it.
Result<std::optional<RunEntry>> newer_in_store(Store& store, const RunEntry& run);

}  // namespace tp
