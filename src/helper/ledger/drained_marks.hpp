// A member may lose its copy of a ledger, and then drain without knowing that it is one. Its fellows would
// wait for its answer. So a drainer whose links are all in the store says there that it has gone, and that
// counts as the answer of an emptied disk. It must first have given up its folder's number. These calls
// block.
#pragma once

#include "common/store/store.hpp"
#include "helper/node/epoch.hpp"

namespace tp {

Result<> mark_drained(Store& store, const PoolName& pool, const Identity& helper);
Result<bool> has_drained(Store& store, const PoolName& pool, const Identity& member);

}  // namespace tp
