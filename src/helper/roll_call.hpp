// Finds how far a run has come, and who still writes to it, by asking its ledger's members. Each of them
// keeps a roster, and hears of every visit.
#pragma once

#include "ledger/members.hpp"

namespace tp {

struct Survey {
  static constexpr uint16_t kType = 44;
  using Reply = RunProgress;  // As far as this member's own votes show.
  MemberRef to;
  std::vector<Visit> visits;
  StepIndex from = 0;  // The steps before it are known to be complete.
  MSGPACK_DEFINE(to, visits, from)
};

class RollCall {
 public:
  // `on_end` hears, at each visit to a member here, of any step with which a writer has said that the run
  // ends.
  RollCall(Node& node, Members& members, std::function<void(const RunId&, StepIndex)> on_end);

  // The ledger must have members. Blocks that it calls lacking were so after the roll was taken.
  Task<Result<RunProgress>> take(RunRef run, Survey survey);

 private:
  void answer(const Survey& survey, const Caller& caller);
  // In the order of `members`, from which the silent are removed.
  Task<std::vector<RunProgress>> ask(std::vector<Identity>& members, Survey survey);

  Node& node_;
  Members& members_;
  std::function<void(const RunId&, StepIndex)> on_end_;
};

}  // namespace tp
