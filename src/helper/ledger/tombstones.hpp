// When a retired copy may go, and when a drainer may leave it behind.
#pragma once

#include "helper/ledger/members.hpp"

namespace tp {

// Its fellows that may not know that their epoch is over. Those that have left or are forgotten do not count.
std::vector<const HelperEntry*> untold_fellows(const Node& node, const Member& tombstone);

// True if its epoch can no longer be taken for the last, whatever comes back from old disks.
bool may_release(const Node& node, const Member& tombstone);
// True if others will see to that, even if the drainer's folder is deleted. Nobody then answers in its name.
bool may_leave_behind(const Member& tombstone);

// Has the store take the latest epoch that the run's copies know, and notes that in them.
Task<Result<>> record_copies(Node& node, Members& members, RunId run);
// Tells the fellows of the run's tombstones what has replaced them. A drainer tells the newest members too.
Task<Result<>> tell_fellows(Node& node, Members& members, RunId run);

}  // namespace tp
