// Reads what earlier releases wrote into the store about a run's ledger. These calls block.
#pragma once

#include "operator/migrate/traces.hpp"

namespace tp::migrate {

// A damaged snapshot counts as empty, and a damaged record as absent.
// True if the run is too young to have had a configuration without a generation and a sequence.
Result<bool> is_always_counted(Store& store, const RunInfo& run);
Result<StoreTraces> read_store_traces(Store& store, const RunInfo& run, const PoolName& pool);

// Keeps the ledger of a run that is not in the store where read_store_traces() finds it, once the run is
// back. The sequence is 0 if it is not known.
Result<> put_aside(Store& store, const RunId& run, uint64_t sequence, const StoredSnapshot& ledger);

// Notes whose folders the run's migration has read, so that a repeat can be told from a folder that was left
// out.
Result<> note_sources(Store& store, const RunId& run, const std::set<HelperId>& helpers);
// Nothing if the run needed no migration.
Result<std::optional<std::set<HelperId>>> read_sources(Store& store, const RunId& run);

}  // namespace tp::migrate
