// Answers the operator's requests about the pool and its runs.
#pragma once

#include "ledger/rules.hpp"
#include "node/node.hpp"

namespace tp {

class OperatorDesk {
 public:
  explicit OperatorDesk(Node& node);

 private:
  template <class Request>
  void serve(Task<Result<typename Request::Reply>> (OperatorDesk::*method)(Request));
  template <class Reply>
  Task<> answer(Task<Result<Reply>> work, Caller caller);

  Task<Result<PoolStatus>> pool_status(GetPoolStatus request);
  Task<Result<RunStatus>> run_status(GetRunStatus request);
  Task<Result<MemberStates>> read_members(RunRef run);
  Task<Result<NoReply>> close(CloseRun request);
  Task<Result<NoReply>> forget(ForgetHelper request);

  Node& node_;
  Scope scope_;
};

}  // namespace tp
