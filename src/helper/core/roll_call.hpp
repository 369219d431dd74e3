// Finds how far a run has come, and who still writes to it, by asking its ledger's members. Each of them
// keeps a roster, and hears of every visit.
#pragma once

#include "helper/ledger/members.hpp"
#include "helper/ledger/roster_survey.hpp"

namespace tp {

class RollCall {
 public:
  RollCall(Node& node, Members& members);

  // The ledger must have members. Blocks that it calls lacking were so after the roll was taken.
  Task<Result<RunProgress>> take(RunRef run, Survey survey);

 private:
  void answer(const Survey& survey, const Caller& caller);
  // In the order of `members`, from which the silent are removed.
  Task<std::vector<RunProgress>> ask(std::vector<Identity>& members, size_t quorum, Survey survey);

  Node& node_;
  Members& members_;
};

}  // namespace tp
