#pragma once

#include "common/format/ledger_snapshot.hpp"
#include "common/store/store.hpp"
#include "helper/node/entries.hpp"

namespace tp {

// The owner of a simulation's name, who is `who` unless it has one. kDenied if `who` may not use it. Blocks.
Result<std::string> claim_name(Store& store, const std::string& name, const Principal& who);

// The run as the store has it, whose declaration may be another's. Unless someone has, it claims the
// simulation's name for `who`, and declares the run in the store. kConflict if another pool has it. Blocks.
Result<RunEntry> declare_in_store(Store& store, const Declaration& declaration, const Principal& who,
                                  const PoolName& pool, int64_t unix_ms, const Result<>& may_be_new = {});

}  // namespace tp
