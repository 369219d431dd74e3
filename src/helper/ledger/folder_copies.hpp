// A run's folder has copies of its snapshots, and of the links by which its ledger left the store and came
// back. They serve readers and archives, and decide nothing. They also show whether the folder has all that
// its chain names: a backup from before lacks the later ones. These calls block.
#pragma once

#include "common/store/run_files.hpp"
#include "helper/ledger/rules.hpp"
#include "helper/node/entries.hpp"

namespace tp {

// False only if the folder has no trace of this published step, and nothing shows that it was deleted.
Result<bool> has_step(Store& store, const RunId& run, StepIndex step);
// True if the folder was the run's when the ledger of `epoch` last came out of the store.
Result<bool> has_opening(Store& store, const RunId& run, const Epoch& epoch);
// That, and if `head` is parked, the folder also has what was there by then. Otherwise it may only be read.
Result<bool> has_all_of(Store& store, const RunId& run, const Epoch& head);
Error outdated_folder_error(const RunId& run);

// Comes before the opening `next` is decided, so that a folder which lacks it is proved to be from before.
// Returns the link that is there, which may be a rival's.
Result<Epoch> copy_opening(Store& store, const RunId& run, const Epoch& next);
// Comes before the parking `next` is decided, for the same reason. False if the folder is away or outdated.
Result<bool> copy_snapshot(Store& store, const RunId& run, const Epoch& next, const LedgerSnapshot& snapshot);
// For a decided link. A parked one says that the folder has all of the run, so it gets that first, with the
// marks that readers and listings go by. `snapshot` is absent if it is damaged.
Result<> copy_link(Store& store, const RunId& run, const Epoch& link,
                   const std::optional<LedgerSnapshot>& snapshot);

// Says that the run's writers have ended it, and that its last step is published.
Result<> mark_finished(Store& store, const RunId& run);

// Raises `published` to the count of steps that are durably published, for a ledger that may have lost track
// of them. Tidies the last of them.
Result<MergedLedger> catch_up(Store& store, const RunId& run, MergedLedger ledger);

}  // namespace tp
