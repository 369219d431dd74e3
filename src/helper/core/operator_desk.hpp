// Answers the requests of operators, and of runs' owners, about the pool and its runs.
#pragma once

#include "helper/core/keeper.hpp"
#include "helper/core/view_check.hpp"
#include "helper/ledger/rules.hpp"
#include "helper/node/node.hpp"

namespace tp {

class OperatorDesk {
 public:
  // `unproved` is the store even before it is shown to be the pool's, which takes a write.
  OperatorDesk(Node& node, Members& members, Keeper& keeper, Store& unproved);

 private:
  template <class Request>
  void serve(Access access,
             Task<Result<typename Request::Reply>> (OperatorDesk::*method)(Request, Principal));
  template <class Reply>
  Task<> answer(Task<Result<Reply>> work, Caller caller);

  Task<Result<PoolStatus>> pool_status(GetPoolStatus request, Principal who);
  Task<Result<LeftRuns>> left_runs(ListLeftRuns request, Principal who);
  // With `modified` 0 if it is not in etcd.
  Task<Result<RunRef>> find(RunId id, Principal who);
  Task<Result<RunStatus>> run_status(GetRunStatus request, Principal who);
  Task<Result<RunStatus>> read_ledger(RunRef run);
  Task<Result<MemberStates>> read_members(RunRef run);
  Task<Result<RunId>> identify(RunId name, Caller caller, Instant deadline);
  Task<Result<NoReply>> close(CloseRun request, Caller caller);
  Task<Result<NoReply>> forget_former(Identity heir);
  Task<Result<NoReply>> forget(ForgetHelper request, Principal who);
  Task<Result<FailureSetting>> set_failures(SetFailures request, Principal who);

  Node& node_;
  Members& members_;
  Keeper& keeper_;
  Store& unproved_;
  ViewCheck view_check_{node_};
  Scope scope_;
};

}  // namespace tp
