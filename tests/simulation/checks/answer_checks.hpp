// Holds each answer that a rank gets against what has really happened.
#pragma once

#include "checks/data_checks.hpp"
#include "rank/client/session.hpp"

namespace tp::sim {

class AnswerChecks {
 public:
  // With `one_fault`, a rank that is not paused is also promised time, and no IN_DOUBT.
  AnswerChecks(History& history, DataChecks& data, bool one_fault)
      : history_(history), scheduler_(history.scheduler), data_(data), one_fault_(one_fault) {}

  // `called` and `due` are by the scheduler's clock.
  void on_answer(const Process& rank, Version& version, Duration called, const Result<SendReport>& answer);
  void on_seat_found(const Process& rank, const BlockName& next);
  void on_open_failed(const RunId& run, const Error& error);
  // These two count only what is beyond `usual_stalls`.
  void stall_is_under_two_seconds(const Process& rank, const BlockName& block, Duration due);
  [[nodiscard]] Duration longest_stall() const { return longest_stall_; }

  std::map<RunId, Duration> stalls;        // Each run's longest.
  std::map<RunId, Duration> usual_stalls;  // Those of the same seed without the fault, if it queues.
  Duration most_stall = 2s;
  bool allows_doubt = false;
  bool allows_lateness = false;
  Duration slowest_answer{0};
  std::optional<RunId> excused_run;  // It has met several faults, so it may stall or end in doubt.

 private:
  [[nodiscard]] bool has_met_one_fault(const BlockName& block) const {
    return one_fault_ && block.run != excused_run;
  }
  void error_is_true(const Process& rank, const Version& version, Duration called, const Error& error);

  History& history_;
  Scheduler& scheduler_;
  DataChecks& data_;
  bool one_fault_;
  Duration longest_stall_{0};
  // The true conflicts of each session's seat, by step, with when the session learnt that the seat had gone
  // on.
  std::map<std::tuple<const Process*, RunId, Slot>, std::map<StepIndex, Duration>> conflicts_;
};

}  // namespace tp::sim
