// Makes a run's entry in etcd and the store's record of its members agree.
#pragma once

#include "node/node.hpp"

namespace tp {

// To a member that is at work although the asker's etcd does not list it.
struct HasOtherEtcd {
  static constexpr uint16_t kType = 102;
  using Reply = bool;
  Incarnation than{};
  MSGPACK_DEFINE(than)
};
Task<> answer_other_etcd(Node& node, HasOtherEtcd request, Caller caller);

// Puts right an entry that the store shows to be out of date. True if it was: in etcd, or only in `run`.
// kConflict if the ledger is at work in a pool with the same name and another etcd.
Task<Result<bool>> correct_entry(Node& node, RunEntry run);

// Removes the entry of a run that is no longer in the store, and is then true.
Task<Result<bool>> drop_if_removed(Node& node, RunEntry run);

// The last step of giving a parked ledger members: records them in the store, and then lets them vote.
Task<Result<>> enrol_members(Node& node, RunEntry run);

// True for members that an entry has from the store. They are known only by their ids.
bool is_recovered(const LedgerConfig& config);

}  // namespace tp
