// Earlier releases left out marks that this one goes by. Without them a lost file can read as a shorter run
// or as a deletion, and `status` cannot find a run that has unpublished blocks. These calls add the marks,
// and change no result. They can be repeated, and can run beside jobs and beside each other. They block.
#pragma once

#include "common/format/ledger_snapshot.hpp"
#include "common/store/store.hpp"

namespace tp::upgrade {

// By name, whichever release declared them.
Result<std::vector<RunId>> list_run_folders(Store& store);

// Marks each run of an earlier release that has had this name. Damage is left for readers to report.
Result<> mark_earlier_runs(Store& store, const RunId& name, const PoolName& pool);

// Whether every run in the store has once been through that.
Result<bool> is_upgraded(Store& store);
Result<> note_upgraded(Store& store);

}  // namespace tp::upgrade
