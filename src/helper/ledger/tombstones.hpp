// When a retired copy may go, and when a drainer may leave it behind.
#pragma once

#include "helper/ledger/members.hpp"

namespace tp {

// Its fellows that may not know that their epoch is over. Those that have left or are forgotten do not count.
std::vector<const HelperEntry*> untold_fellows(const Node& node, const Member& tombstone);

// True if its epoch can no longer be taken for the last, whatever comes back from old disks.
bool may_release(const Node& node, const Member& tombstone);
// True if others will see to that, even if the drainer's folder is deleted. An id that was given may be given
// again, to a folder that would pass for the drainer's wiped disk. Its fellows must then know better.
bool may_leave_behind(const Node& node, const Member& tombstone, bool id_is_drawn);
// True if neither the store nor a fellow that is silent has heard, but the new members have.
bool awaits_silent_fellow(const Node& node, const Member& tombstone);

// Has the store take the latest epoch that the run's copies know, and notes that in them.
Task<Result<>> record_copies(Node& node, Members& members, RunId run);
// Tells the fellows of the run's tombstones what has replaced them. A drainer tells the newest members too.
Task<Result<>> tell_fellows(Node& node, Members& members, RunId run);

}  // namespace tp
