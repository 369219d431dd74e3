// Earlier releases kept a run's chain in its folder, or aside while that was away, and the first ones had no
// chain. Such a run is read where it lies, and its chain goes on in a ChainStore. These calls block.
#pragma once

#include "common/store/store.hpp"
#include "helper/ledger/messages.hpp"

namespace tp {

// For a run that has no link: where its chain begins. kConflict if that release has left it with members.
Result<Epoch> start_of_chain(Store& store, const RunId& run);

// kConflict if `link` was written by `migrate`, and an earlier release has since gone on with the run.
Result<> check_migration_is_current(Store& store, const RunId& run, const Epoch& link);
Error outdated_migration_error(const RunId& run, const Epoch& link);

// The highest link that was put aside, or epoch 0.
Result<Epoch> read_link_aside(Store& store, const RunId& run);
// True if what lies aside with that link may have blocks that no folder has.
Result<bool> has_blocks_aside(Store& store, const RunId& run, const Epoch& link);

// Those releases went on with a folder that was restored in place, and used numbers again. So a helper's disk
// may still have an epoch of the attempt that was abandoned. True if the folder shows that `epoch` is none of
// its own, and nothing if there is no folder.
Result<std::optional<bool>> is_abandoned(Store& store, const RunId& run, const Epoch& epoch);

// A ledger moves only with its run's declaration. If nothing has that, a restarted member that must drain
// leaves its copy aside, where a handover after `forget` finds it. The copy is sealed, and has accepted no
// successor.
Result<> leave_votes_aside(Store& store, const HelperId& member, const LedgerPart& copy);
// What each member has left there, if anything.
Result<MemberStates> read_votes_aside(Store& store, const RunId& run, const Epoch& epoch);

}  // namespace tp
