#pragma once

#include "common/format/ledger_snapshot.hpp"
#include "common/store/store.hpp"
#include "helper/node/entries.hpp"

namespace tp {

// The owner of a simulation's name, who is `who` unless it has one. kDenied if `who` may not use it. Blocks.
Result<std::string> claim_name(Store& store, const std::string& name, const Principal& who);

// What the store has under a run's name.
struct NameSeen {
  std::optional<RunEntry> run;      // If it is sure to be durable.
  std::vector<StoreEntry> entries;  // Of its simulation's folder.
  bool is_used = false;
};
// kConflict if another pool has the run. Blocks.
Result<NameSeen> look_at_name(Store& store, const RunId& id, const Principal& who, const PoolName& pool);

// The run as the store has it, whose declaration may be another's. Unless someone has, it claims the
// simulation's name for `who`, and declares the run in the store. Blocks.
Result<RunEntry> declare_in_store(Store& store, const Declaration& declaration, const Principal& who,
                                  const NameSeen& seen, int64_t unix_ms, const Result<>& may_be_new);

}  // namespace tp
