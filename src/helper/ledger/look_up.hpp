// Brings what a helper knows of a run up to date from the store, and keeps out the runs of other pools.
#pragma once

#include "helper/ledger/members.hpp"

namespace tp {

// To a helper that has the asker's key, and may be of a copy of its pool.
struct HasOtherEtcd {
  static constexpr uint16_t kType = 102;
  using Reply = bool;
  uint64_t mark = 0;  // Names a key that the asker has just written.
  MSGPACK_DEFINE(mark)
};
Task<bool> has_other_etcd(Node& node, const Identity& stranger);  // True only on proof.
Task<> answer_other_etcd(Node& node, HasOtherEtcd request, Caller caller);

// True if the epoch was made under another name of the pool, and has no quorum here. Only its handover shows
// whether this is a copy of a pool's folder, in whose original those members still vote.
bool is_inherited(const Node& node, const Epoch& epoch);

// On success the directory has the run, in an epoch that is no earlier than the store's. kConflict if another
// pool has the run, and kClosed if its folder is away or outdated and it has no ledger to put away. It then
// leaves the directory.
Task<Result<>> look_up(Node& node, Members& members, RunId run);
// The same for a run that has just been read from the store.
Task<Result<>> take_in(Node& node, Members& members, RunEntry stored);

// The answer has the runs whose ledgers name the asker, and of which etcd has yet to tell.
struct WhichNameMe {
  static constexpr uint16_t kType = 104;
  using Reply = std::vector<RunEntry>;
  HelperId asker;
  MSGPACK_DEFINE(asker)
};
WhichNameMe::Reply runs_naming(const Node& node, const Members& members, const HelperId& helper);
// For a drainer. If it has restarted, its disk may have lost all trace of a ledger that needs its answer.
Task<> ask_for_own_ledgers(Node& node);

// Makes etcd's hint name the directory's epoch, notes in it that the run is to be closed, or removes it. Each
// succeeds if the hint has changed meanwhile.
Task<Result<>> post_hint(Node& node, RunId run);
Task<Result<>> ask_to_close(Node& node, RunRef hint);
Task<Result<>> remove_hint(Node& node, RunRef hint);

}  // namespace tp
