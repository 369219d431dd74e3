// The first handover of a ledger that an earlier release has left. It reads the copies of all helpers.
#pragma once

#include "ledger/parked.hpp"
#include "node/node.hpp"

namespace tp {

using CopyReader = std::function<Task<Result<LedgerState>>(Identity, ConfigId)>;

// An entry of those releases does not say which run of its name it is about, and may come from a backup.
enum class OldEntry : uint8_t {
  kStands,
  kOutdated,  // Its members' copies count no more than others, and need not be there.
  kRemoved,   // Nothing of it is left, and the store has the run's ledger. So it has been taken out of etcd.
};
// `states` are the answers of the members that it names.
Task<Result<OldEntry>> check_old_entry(Node& node, RunRef run, MemberStates states, CopyReader read);

// `own` is what the entry's members or snapshot hold. Gives it the votes that count among all old copies.
// Fails while copies differ that cannot be put in order.
Task<Result<ParkedLedger>> merge_old_copies(Node& node, RunRef run, ParkedLedger own, CopyReader read,
                                            OldEntry entry = OldEntry::kStands);

}  // namespace tp
