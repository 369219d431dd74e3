// A ledger moves only with its run's declaration. If neither etcd nor the store has that, each restarted
// member leaves its copy aside before it drops it. Once all have, none has accepted a successor and none ever
// will, so the last of them parks the ledger there.
#pragma once

#include "common/store/store.hpp"
#include "helper/ledger/messages.hpp"

namespace tp {

// `copy` is of a decided epoch, is sealed, and has accepted no successor. Blocks.
Result<> bequeath(Store& store, const HelperId& member, const LedgerPart& copy);
// What each member has left aside, if anything. Blocks.
Result<MemberStates> read_bequests(Store& store, const RunId& run, const Epoch& epoch);

}  // namespace tp
