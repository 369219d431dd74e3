// Answers CheckRun, and closes the runs that their writers have finished. The calls that wait for one run
// share each roll call, so a job's ranks can all ask at once.
#pragma once

#include "helper/roll_call.hpp"

namespace tp {

class WritersDesk {
 public:
  WritersDesk(Node& node, Members& members);

 private:
  using Calls = std::vector<std::pair<CheckRun, Caller>>;

  void take(const CheckRun& request, const Caller& caller);
  Task<> serve(RunId id);
  Task<Result<RunProgress>> look(RunId id, Survey survey, bool in_store);
  Task<> close_as_finished(RunId id);
  Task<> close_when_published(RunId id, StepIndex last);

  Node& node_;
  RollCall roll_call_;
  std::map<RunId, Calls> queues_;  // That no roll call has covered yet.
  std::set<RunId> followed_;
  std::set<RunId> closing_;
  Scope scope_;
};

}  // namespace tp
