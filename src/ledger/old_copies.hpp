// Earlier releases wrote neither a ledger's members nor its generation to a member's disk, and recorded only
// some configurations in the store. If etcd is lost just then, the helpers that have a copy make the record.
#pragma once

#include "node/node.hpp"

namespace tp {

// What the store has for the run once this call has recorded the copy, if it may be the newest.
Task<Result<LedgerConfig>> record_old_copy(Node& node, RunId run, ConfigId config);

}  // namespace tp
