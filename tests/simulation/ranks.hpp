// Real sessions that carry out a workload, and report each answer to the checks.
#pragma once

#include "checks/answer_checks.hpp"
#include "common/async/task.hpp"
#include "fake/store_workers.hpp"
#include "machine.hpp"
#include "workload.hpp"

namespace tp::sim {

class SimulatedRank {
 public:
  // Unless it `shares` the machine's uplink, it has one of its own.
  SimulatedRank(History& history, AnswerChecks& checks, std::string name, RankPlan plan, Machine& machine,
                bool shares);
  ~SimulatedRank() { kill(); }

  // Its errands' times count from the first start. After a kill it does them all again.
  void start();
  void kill();
  [[nodiscard]] bool alive() const { return session_ != nullptr; }
  [[nodiscard]] bool finished() const { return !threads_ || threads_->running() == 0; }
  [[nodiscard]] Process& process() { return processes_.back(); }

  Site site;

 private:
  Task<> run_thread(const std::vector<Errand>& errands);
  Task<std::optional<Session::RunHandle>> open();
  // False if the run is closed.
  Task<bool> deliver(Session::RunHandle run, Errand errand, Duration due);
  Task<> run_seat(const std::vector<Errand>& errands);
  Task<std::optional<SeatPlace>> find_step(Session::RunHandle run, Errand errand);
  // It says whether the step was taken.
  Task<> deliver_step(Session::RunHandle run, Errand errand, Inbox<bool> ended);
  Task<Result<SendReport>> send(Session::RunHandle run, OutgoingBlock block);

  History& history_;
  Scheduler& scheduler_;
  AnswerChecks& checks_;
  RankPlan plan_;
  Machine& machine_;
  bool shares_;
  Duration began_;
  std::list<Process> processes_;
  std::list<Endpoint> networks_;
  std::list<StoreWorkers> workers_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<Scope> threads_;
};

}  // namespace tp::sim
