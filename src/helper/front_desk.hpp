// Answers ranks on all but their block data: the view, opening a run, and COMMIT.
#pragma once

#include "helper/keeper.hpp"
#include "stage/intake.hpp"

namespace tp {

class FrontDesk {
 public:
  FrontDesk(Node& node, Keeper& keeper, Proposer& proposer, Intake& intake);

 private:
  Task<> answer_open(Declaration declaration, Caller caller);
  Task<Result<Opened>> open(Declaration declaration, Principal who);
  Task<Result<>> declare(Declaration declaration, Principal who);
  Task<> answer_commit(Commit request, Caller caller);
  Task<Result<Saved>> commit(const Commit& request, Principal who);

  Node& node_;
  Keeper& keeper_;
  Proposer& proposer_;
  Intake& intake_;
  std::set<RunId> declaring_;

  Signal runs_changed_;
  Scope scope_;
};

}  // namespace tp
