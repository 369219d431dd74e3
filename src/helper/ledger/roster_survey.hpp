// How visits reach the rosters of a ledger's members.
#pragma once

#include "helper/ledger/messages.hpp"
#include "helper/node/node.hpp"

namespace tp {

// Answered once the visits that must last are synced. A sealed member refuses.
struct Survey {
  static constexpr uint16_t kType = 44;
  using Reply = RunProgress;  // As far as this member's own votes show.
  MemberRef to;
  std::vector<Visit> visits;
  StepIndex from = 0;  // The steps before it are known to be complete.
  bool wants_votes = false;
  MSGPACK_DEFINE(to, visits, from, wants_votes)
};

// Succeeds once a quorum has synced the remark, or if the ledger has no members. An assembler calls it before
// it creates the step's manifest, so whoever sees the step published also hears the remark.
Task<Result<>> record_remark(Node& node, RunRef run, StepRemark remark);

}  // namespace tp
