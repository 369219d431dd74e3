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
};
// kConflict if another pool has the run. Blocks.
Result<NameSeen> look_at_name(Store& store, const RunId& id, const Principal& who, const PoolName& pool);

// Like recall_run(), to give the run members. A declaration that has never had any counts only with its
// pointer, which its opener may not have made durable. Blocks.
Result<RunEntry> look_at_uid(Store& store, const RunId& id, const PoolName& pool);

// A run is declared in two calls, which block. Between them the caller asks whether a sender still waits, so
// that no request, however late, declares a run that has left the store again.
//
// The first claims the simulation's name for `who`. It gives the run that has this name, or else writes the
// declaration, whose uid the caller has drawn.
Result<RunInfo> draft_in_store(Store& store, const Declaration& declaration, const Principal& who,
                               const NameSeen& seen, int64_t unix_ms, const Result<>& may_be_new);
// The run as the store has it, whose declaration may be another's.
Result<RunEntry> declare_in_store(Store& store, const RunInfo& draft, RunUid drawn, const NameSeen& seen);

}  // namespace tp
