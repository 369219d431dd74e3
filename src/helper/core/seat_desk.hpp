// Answers FindVote and FindStep. A seat ends its steps in order and with rising numbers, so a few reads find
// any of them.
#pragma once

#include "common/protocol/find_step.hpp"
#include "common/protocol/find_vote.hpp"
#include "helper/ledger/proposer.hpp"

namespace tp {

class SeatDesk {
 public:
  // Gives a run that the caller may send to, and wakes it if need be.
  using Admit = std::function<Result<RunRef>(const RunId&, const Principal&)>;
  SeatDesk(Node& node, Proposer& proposer, Admit admit);

  // A writer commits an ending only after its previous one is saved. kConflict if `forget` has taken that
  // one, so that this would lie behind a gap, or behind a later number.
  Task<Result<>> check_turn(RunRef run, StepIndex step, RecordKey ending);

 private:
  class Search;

  Task<> answer(FindStep request, Caller caller);
  Task<> answer(FindVote request, Caller caller);

  Node& node_;
  Proposer& proposer_;
  Admit admit_;
  // Of published steps. A job's writers all ask for the same ones.
  std::map<StepName, int64_t> numbers_;
  Scope scope_;
};

}  // namespace tp
