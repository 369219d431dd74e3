#pragma once

#include "format/ledger_snapshot.hpp"
#include "node/entries.hpp"
#include "store/store.hpp"

namespace tp {

// The owner of a simulation's name, who is `who` unless it has one. kDenied if `who` may not use it. Blocks.
Result<std::string> claim_name(Store& store, const std::string& name, const Principal& who);

// A parked entry for the run, with the store's declaration, which may be another's. Unless someone has, it
// claims the simulation's name for `who`, and declares the run in the store. It claims a new run for the
// pool, unless that is declared otherwise. The uid in `declaration` counts only if the run is new. Blocks.
Result<RunEntry> declare_in_store(Store& store, const Declaration& declaration, const Principal& who,
                                  const PoolName& pool, int64_t unix_ms);

}  // namespace tp
