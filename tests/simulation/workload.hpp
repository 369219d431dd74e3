// What the simulations of one seed mean to send, and when.
#pragma once

#include "checks/history.hpp"
#include "rank/client/session.hpp"

namespace tp::sim {

struct Errand {
  Duration due{0};  // From the start of the workload.
  StepIndex step = 0;
  Slot slot = 0;
  uint32_t variant = 0;  // Each has other values.
  bool once = false;     // It is not retried.
};

struct RankPlan {
  RunId run;
  Encode encode = Encode::kHelper;
  bool changes_refused_bytes = false;
  std::vector<std::vector<Errand>> threads;  // They share a session.
  bool puts = false;                         // It goes on to its next whole step before the last is saved.
};

struct Workload {
  std::vector<RankPlan> ranks;
  Duration span{0};
};

// Declares its runs in the history. If it is `crowded`, the first has dozens of ranks that send all at once.
Workload plan_workload(History& history, bool crowded);

void declare(History& history, const RunId& id, FieldSpec field);

// The only rank that ever sends to a run of thousands of blocks.
RankPlan plan_large_run(History& history);

// A run whose ranks send a block each, all within 100 ms, in every step but the first.
struct Load {
  RunId run;
  uint32_t ranks = 0;
  uint64_t kilobytes = 4;  // Of a block, on average. It does not compress.
  StepIndex steps = 2;
  Duration period{0};
  Duration first_step_takes = 100ms;
  double first_step_share = 1;  // Of the ranks. The others begin with the second.
};
std::vector<RankPlan> plan_load(History& history, const Load& load);
// 320 ranks of two large runs send a block each, all at once.
constexpr uint64_t kOneMachineBytes = uint64_t{100} << 20;
std::vector<RankPlan> plan_one_machine(History& history);
// Two ranks of another run send a block of up to ten chunks: one raw, and one encoded.
std::vector<RankPlan> plan_encoders(History& history);
// Half of its ranks open the run only for the second step.
std::vector<RankPlan> plan_latecomers(History& history, Duration second_step);
// The first `ranks` of a run with so many `blocks` send a tiny one at each of those times.
std::vector<RankPlan> plan_steps(History& history, const RunId& id, uint32_t blocks, uint32_t ranks,
                                 const std::vector<Duration>& times);

// The same for the same arguments. Notes its version in the history.
OutgoingBlock make_block(History& history, const BlockName& block, uint32_t variant);

}  // namespace tp::sim
