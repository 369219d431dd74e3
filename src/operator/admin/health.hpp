// Whether a pool and its runs are well, from one look. `status`, the page and the metrics all judge by this.
// No I/O.
#pragma once

#include <optional>

#include "common/protocol/admin.hpp"

namespace tp {

// One for each of a PoolStatus's helpers; empty if it gave none.
using HelperReports = std::vector<std::optional<HelperReport>>;

// What all the helpers together say of a run. Times are in seconds.
struct RunFigures {
  StepIndex newest_step = 0;
  std::optional<double> newest_stall;  // The longest wait among that step's saved blocks.
  double blocked = 0;                  // The longest among blocks that are not saved yet.
  std::string blocked_by;
  WaitCause blocked_cause{};
  std::optional<StepBegun> begun;  // A whole step that its first writer has begun. It may have ended since.
  std::string doubt;               // Why ranks may wait, or wait longer, unknown to the pool.
  double worst_stall = 0;          // Of the last minute, ended or not.
  std::optional<StepIndex> staged_step;  // The newest of which a block or a part has come.
  StepIndex published_step = 0;
  std::optional<double> published_lag;  // From that step's last block until it was visible.
  RunBacklog backlog;
  bool lacks_quorum = false;  // Among the members of its ledger that answer.
  bool has_backlog = false;   // A member of its ledger has told it.

  [[nodiscard]] std::optional<double> stall() const;
  [[nodiscard]] std::optional<double> lag() const;
  [[nodiscard]] bool running() const;
  // Such a run is shown even if it has left the pool.
  [[nodiscard]] bool may_wait() const { return blocked > 0 || !doubt.empty() || begun; }
};

std::map<RunId, RunFigures> figures_of(const HelperReports& reports, const PoolStatus& pool = {});

// A ledger knows nothing of a whole step until a writer ends it. This adds one that has only been begun.
void add_unended_step(RunStatus& status, const RunFigures& figures);

// The worst first. Those before kRunning need attention.
enum class Condition : uint8_t {
  kBlocked,
  kProblem,
  kHeldUp,
  kBehind,
  kUnknown,
  kSlow,
  kIncomplete,
  kRunning,
  kIdle,
  kClosed
};
std::string_view state_name(Condition state);

struct RunHealth {
  Condition state = Condition::kIdle;
  std::vector<std::string> troubles;  // In words. The first is the reason for the state.
  // Empty if unknown, and the lag also if there is none yet.
  std::optional<uint64_t> backlog;
  std::optional<double> lag;
};

bool is_store_failing(const Result<ServiceHealth>& services);
// True if the failure to read a run's ledger says nothing of that run, since the whole store is failing.
bool is_due_to_outage(const RunSummary& run, const Error& error, bool store_failing);

// `status` is null if the run's ledger has not been read.
RunHealth judge(const RunSummary& run, const RunFigures& figures, const Result<RunStatus>* status,
                bool store_failing = false);

// 0 if the report has none of that name.
double gauge(const HelperReport& report, const std::string& name);
// True if that gauge is above 0 in some report.
bool has_any(const HelperReports& reports, const std::string& name);

}  // namespace tp
