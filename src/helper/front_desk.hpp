// Answers ranks on all but their block data: the view, opening a run, and COMMIT.
#pragma once

#include "helper/bursts.hpp"
#include "helper/newcomers.hpp"
#include "helper/opener.hpp"
#include "stage/intake.hpp"

namespace tp {

class FrontDesk {
 public:
  FrontDesk(Node& node, Opener& opener, Proposer& proposer, Intake& intake);

 private:
  [[nodiscard]] bool is_one_fault(const IsOneFault& question) const;
  Task<> answer_open(Declaration declaration, Caller caller);
  Task<> answer_commit(Commit request, Caller caller);
  Task<Result<Saved>> commit(const Commit& request, Principal who);
  void describe_burst(const Commit& request, const Declaration& declaration, Instant came, Saved& saved);

  Node& node_;
  Opener& opener_;
  Proposer& proposer_;
  Intake& intake_;
  Newcomers newcomers_;
  Bursts bursts_;
  Scope scope_;
};

}  // namespace tp
