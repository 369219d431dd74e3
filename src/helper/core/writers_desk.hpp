// Answers CheckRun, and closes the runs that their writers have finished. The calls that wait for one run
// share each roll call, so a job's ranks can all ask at once.
#pragma once

#include "helper/core/elders.hpp"
#include "helper/core/roll_call.hpp"
#include "helper/core/run_looks.hpp"
#include "helper/ledger/ending.hpp"
#include "helper/node/run_waker.hpp"

namespace tp {

// From a helper that has marked a run as finished to the elders, so that a late `finish` needs no store. It
// is sent once, and kept in memory.
struct FinishNews {
  static constexpr uint16_t kType = 88;
  RunId run;
  std::string owner;
  StepIndex end = 0;  // Past its last published step.
  MSGPACK_DEFINE(run, owner, end)
};

struct AskFinished {
  static constexpr uint16_t kType = 96;
  using Reply = std::vector<FinishNews>;
  std::optional<RunId> run;  // Or else every run, for a new elder.
  MSGPACK_DEFINE(run)
};

class WritersDesk {
 public:
  WritersDesk(Node& node, Members& members, Elders& elders, RunLooks& looks, RunWaker& runs);

 private:
  using Calls = std::vector<std::pair<CheckRun, Caller>>;

  void take(const CheckRun& request, const Caller& caller);
  Task<> serve(RunId id);
  Task<> answer_once_closed(RunId id, Caller caller, RunProgress progress);
  Task<> answer_from_store(CheckRun request, Caller caller);
  Task<Result<RunProgress>> look_and_end(RunId id, Survey survey, std::optional<StepIndex> last,
                                         bool in_store);
  Task<Result<RunProgress>> look(RunId id, Survey survey, bool in_store);
  Task<> close_as_finished(RunId id, StepIndex end);
  void remember(const std::vector<FinishNews>& news);
  void tell_finished(const AskFinished& request, const Caller& caller);
  Task<> ask_elders(const RunId& id);
  // True if this helper is a member of an open run's ledger, and knows the run's last step.
  [[nodiscard]] std::optional<StepIndex> known_end(const RunId& id) const;
  void follow(const RunId& id);
  Task<> close_when_published(RunId id);

  Node& node_;
  Members& members_;
  Elders& elders_;
  RunLooks& looks_;
  RunWaker& runs_;
  RollCall roll_call_;
  EndDesk end_desk_;
  std::map<RunId, Calls> queues_;  // That no roll call has covered yet.
  std::set<RunId> followed_;
  std::set<RunId> closing_;
  std::map<RunId, FinishNews> finished_;
  Elders::Take<AskFinished> take_news_ = [this](const auto& news, Instant /*asked*/) { remember(news); };
  Instant store_rests_until_;
  Scope scope_;
};

}  // namespace tp
