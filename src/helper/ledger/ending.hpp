// How a run's last step is chosen, once. Members first take it as a proposal, which stops their votes past
// it. If a quorum has done so, no later block and no other end can be chosen, and only then is it synced as
// the end. A member never takes a proposal back: it has the ledger handed over, which drops them all.
#pragma once

#include "helper/ledger/members.hpp"
#include "helper/ledger/rules.hpp"

namespace tp {

// Gives the end that a quorum has synced, which may not be `wish`, or else shows a block past `wish`.
// kConflict: the members that answer are split, until the ledger has been handed over.
Task<Result<EndState>> agree_on_end(Node& node, RunRef run, StepIndex wish);

// A member's part.
class EndDesk {
 public:
  // `on_end` runs when a member here has synced its run's end.
  EndDesk(Node& node, Members& members, std::function<void(const RunId&)> on_end);

 private:
  void answer(const EndRun& request, const Caller& caller);
  Task<> see_through(std::shared_ptr<Member> member, StepIndex proposed);

  Node& node_;
  Members& members_;
  std::function<void(const RunId&)> on_end_;
  Scope scope_;
};

}  // namespace tp
