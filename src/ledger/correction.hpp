// Makes a run's entry in etcd and the store's record of its members agree.
#pragma once

#include "node/node.hpp"

namespace tp {

// Puts right an entry that the store shows to be out of date. True if it was: in etcd, or only in `run`.
// kConflict if the ledger is at work in a pool with the same name and another etcd.
Task<Result<bool>> correct_entry(Node& node, RunEntry run);

// Removes the entry of a run that is no longer in the store. True if it is not.
Task<Result<bool>> drop_if_removed(Node& node, RunEntry run);

// The last step of giving a parked ledger members: records them in the store, and then lets them vote.
Task<Result<>> enrol_members(Node& node, RunEntry run);

// True for members that an entry has from the store. They are known only by their ids.
bool is_recovered(const LedgerConfig& config);

}  // namespace tp
