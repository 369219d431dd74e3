#include "operator/admin/health.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/base/wording.hpp"
#include "common/protocol/failures.hpp"

namespace tp {
namespace {

constexpr double kLongStall = 2;  // The promise to ranks.
constexpr Duration kLongSilence = 2 * kPulsePeriod + 1s;
constexpr int64_t kMinuteMs = 60'000;
constexpr int64_t kQuietMs = 120'000;
constexpr int64_t kLongLagMs = 10'000;         // Analyses of one large step may take seconds.
constexpr int64_t kLongLagOfSeveralMs = 2000;  // When steps queue, publishing does not keep up.
constexpr int64_t kLeastHoldUpMs = 30'000;

double seconds_in(auto ms) { return static_cast<double>(ms) / 1e3; }

void add_traffic(RunFigures& run, const RunTraffic& traffic) {
  if (traffic.recent_wait_ms > 0 && (!run.newest_stall || traffic.newest_step >= run.newest_step)) {
    if (std::exchange(run.newest_step, traffic.newest_step) != traffic.newest_step) run.newest_stall.reset();
    run.newest_stall = std::max(run.newest_stall.value_or(0), seconds_in(traffic.recent_wait_ms));
  }
  if (traffic.blocks > 0) run.staged_step = std::max(run.staged_step, std::optional(traffic.newest_step));
  if (!traffic.stalls.empty())
    run.worst_stall = std::max(run.worst_stall, seconds_in(traffic.stalls[0].waited_ms));
  if (traffic.steps_published > 0 && traffic.published_step >= run.published_step) {
    run.published_step = traffic.published_step;
    run.published_lag = seconds_in(traffic.recent_lag_ms);
  }
}

// A member may have missed a publication, or some votes. It cannot have made any up.
RunBacklog merge(RunBacklog one, const RunBacklog& other) {
  if (one.published != other.published) return one.published > other.published ? one : other;
  one.complete_steps = std::max(one.complete_steps, other.complete_steps);
  if (one.untimed != other.untimed) {
    RunBacklog timed = one.untimed ? other : one;
    timed.complete_steps = one.complete_steps;
    return timed;
  }
  one.complete_ms = std::max(one.complete_ms, other.complete_ms);
  one.fill_ms = std::max(one.fill_ms, other.fill_ms);
  if (!one.quiet_ms || !other.quiet_ms) {
    one.lacking_ms = std::max(one.lacking_ms, other.lacking_ms);
    one.quiet_ms = std::max(one.quiet_ms, other.quiet_ms);
  } else {
    one.lacking_ms = std::min(one.lacking_ms, other.lacking_ms);
    one.quiet_ms = std::min(one.quiet_ms, other.quiet_ms);
  }
  return one;
}

bool is_behind(const RunBacklog& backlog) {
  return backlog.complete_ms > (backlog.complete_steps > 1 ? kLongLagOfSeveralMs : kLongLagMs);
}

// Ranks may take their time over a step. It is held up only when they have stopped, or have gone on without
// it.
bool is_held_up(const RunBacklog& backlog) {
  return backlog.lacking_ms >
         (is_behind(backlog) ? kLongLagOfSeveralMs : std::max(kLeastHoldUpMs, 2 * backlog.fill_ms));
}

// The step that the run's first writer has left open for far longer than usual, and that no other has ended.
const StepBegun* overdue_step(const RunStatus& status, const RunFigures& figures) {
  if (!figures.begun || figures.blocked > 0 || status.open_steps.size() != 1) return nullptr;
  const OpenStep& open = status.open_steps.front();
  const StepBegun& begun = *figures.begun;
  const bool is_overdue = begun.quiet_ms > kLeastHoldUpMs && begun.quiet_ms / 2 > begun.usual_ms;
  return is_overdue && open.step == begun.step && open.saved == 0 ? &begun : nullptr;
}

// "the arrays of 1 writer (writer 4)", or "3 blocks".
std::string lacking_in(const OpenStep& step, const Declaration& run) {
  if (run.writers == 0) return counted(step.missing.size(), "block");
  const std::string arrays = "the arrays of " + counted(step.missing.size(), "writer");
  return step.missing.size() == 1 ? fmt::format("{} (writer {})", arrays, step.missing.front()) : arrays;
}

std::string age(const RunBacklog& backlog, int64_t ms) {
  return fmt::format("{}{:.0f} s", backlog.untimed ? "at least " : "", seconds_in(ms));
}

void add_senders(std::map<RunId, RunFigures>& runs, const HelperReports& reports) {
  std::map<uint64_t, const SenderState*> newest;
  for (const std::optional<HelperReport>& report : reports) {
    if (!report) continue;
    for (const SenderState& sender : report->senders) {
      const SenderState*& known = newest[sender.last.sender];
      if (known == nullptr || known->last.serial < sender.last.serial) known = &sender;
    }
  }
  std::map<RunId, std::vector<int64_t>> silences_ms;
  for (const auto& [id, sender] : newest) {
    for (const RunWait& wait : sender->last.runs) {
      RunFigures& run = runs[wait.run];
      if (sender->silent_ms < kMinuteMs)
        run.worst_stall = std::max(run.worst_stall, seconds_in(wait.waited_ms));
      if (sender->silent_ms * 1ms >= kLongSilence) {
        silences_ms[wait.run].push_back(sender->silent_ms);
      } else if (seconds_in(wait.waited_ms) > run.blocked) {
        run.blocked = seconds_in(wait.waited_ms);
        run.blocked_by = wait.cause;
        run.blocked_cause = wait.kind;
      }
    }
  }
  for (const auto& [id, silences] : silences_ms) {
    runs[id].doubt = fmt::format("{} cut off, paused or switched off for up to {:.0f} s",
                                 counted(silences.size(), "uplink"), seconds_in(std::ranges::max(silences)));
  }
}

// Senders know helpers only by their addresses.
void name_helpers(std::string& cause, const PoolStatus& pool) {
  for (const HelperStatus& helper : pool.helpers) {
    const size_t at =
        helper.address.empty() ? std::string::npos : (' ' + cause).find(' ' + helper.address + ": ");
    if (at != std::string::npos) cause.replace(at, helper.address.size(), "helper " + helper.id);
  }
}

void add_absent_members(std::map<RunId, RunFigures>& runs, const HelperReports& reports,
                        const PoolStatus& pool) {
  std::set<HelperId> heard;
  for (size_t i = 0; i < std::min(reports.size(), pool.helpers.size()); ++i) {
    if (reports[i]) heard.insert(pool.helpers[i].id);
  }
  for (const RunSummary& run : pool.runs) {
    std::vector<HelperId> absent = run.ledger;
    std::erase_if(absent, [&](const HelperId& member) { return heard.contains(member); });
    if (absent.empty() || run.ledger.size() - absent.size() >= quorum_to_bear(run.failures)) continue;
    std::ranges::sort(absent);
    RunFigures& figures = runs[run.id];
    figures.lacks_quorum = true;
    figures.doubt = fmt::format("members of the run's ledger do not answer: {}", fmt::join(absent, " "));
    // No block can be saved so. A sender knows only whom it has asked, and that one may wait for the others.
    if (figures.blocked == 0) continue;
    figures.blocked_by = figures.doubt;
    figures.blocked_cause = WaitCause::kLedger;
  }
}

}  // namespace

std::optional<double> RunFigures::stall() const {
  if (blocked > 0) return std::max(newest_stall, std::optional(blocked));
  return doubt.empty() ? newest_stall : std::nullopt;
}

std::optional<double> RunFigures::lag() const {
  if (backlog.complete_steps == 0) return published_lag;
  if (backlog.untimed) return std::nullopt;
  return std::max(published_lag.value_or(0), seconds_in(backlog.complete_ms));
}

bool RunFigures::running() const { return blocked > 0 || backlog.quiet_ms.value_or(kQuietMs) < kQuietMs; }

std::map<RunId, RunFigures> figures_of(const HelperReports& reports, const PoolStatus& pool) {
  std::map<RunId, RunFigures> runs;
  for (const std::optional<HelperReport>& report : reports) {
    if (!report) continue;
    for (const RunTraffic& traffic : report->runs) add_traffic(runs[traffic.run], traffic);
    for (const RunBacklog& backlog : report->backlogs) {
      RunFigures& run = runs[backlog.run];
      run.backlog = std::exchange(run.has_backlog, true) ? merge(backlog, run.backlog) : backlog;
    }
    for (const StepBegun& step : report->begun) {
      std::optional<StepBegun>& newest = runs[step.run].begun;
      if (!newest || step.quiet_ms < newest->quiet_ms) newest = step;
    }
  }
  add_senders(runs, reports);
  add_absent_members(runs, reports, pool);
  for (auto& [id, run] : runs) {
    if (!run.blocked_by.empty()) name_helpers(run.blocked_by, pool);
  }
  return runs;
}

void add_unended_step(RunStatus& status, const RunFigures& figures) {
  const bool is_begun = figures.begun && figures.begun->step == status.published;
  if (status.declaration.writers == 0 || status.closed || !status.open_steps.empty() ||
      (figures.staged_step < status.published && !is_begun) ||
      (status.last && *status.last < status.published))
    return;
  OpenStep& step = status.open_steps.emplace_back(OpenStep{.step = status.published});
  if (is_begun) step.given_number = figures.begun->number;
  for (const Slot slot : status.declaration.slots_in(step.step)) step.missing.push_back(slot);
  status.open_step_count = 1;
}

std::string_view state_name(Condition state) {
  constexpr std::array<std::string_view, 10> kNames{"blocked", "problem",    "held up", "behind", "unknown",
                                                    "slow",    "incomplete", "running", "idle",   "closed"};
  return kNames.at(static_cast<size_t>(state));
}

bool is_store_failing(const Result<ServiceHealth>& services) {
  return services && !services->store_error.empty();
}

bool is_due_to_outage(const RunSummary& run, const Error& error, bool store_failing) {
  return store_failing && run.ledger.empty() && error.code >= Code::kUnavailable;
}

RunHealth judge(const RunSummary& run, const RunFigures& figures, const Result<RunStatus>* status,
                bool store_failing) {
  const bool is_hidden =
      status != nullptr && !*status && is_due_to_outage(run, status->error(), store_failing);
  if (is_hidden) status = nullptr;
  const RunStatus* read = status != nullptr && *status ? &**status : nullptr;
  const RunBacklog& backlog = figures.backlog;
  const bool is_stored = run.ledger.empty();
  // A step that no writer has ended is judged by its age alone, while they may still be there.
  const auto counts = [&](const OpenStep& step) { return is_stored || step.saved > 0; };
  const OpenStep* oldest =
      read != nullptr && std::ranges::any_of(read->open_steps, counts) ? &read->open_steps.front() : nullptr;
  RunHealth health{figures.running() ? Condition::kRunning : Condition::kIdle};
  if (is_hidden) health.state = Condition::kUnknown;
  if (run.closed) health.state = Condition::kClosed;
  if (figures.has_backlog) {
    health.backlog = backlog.complete_steps;
  } else if (read != nullptr && !figures.lacks_quorum) {
    health.backlog = oldest == nullptr ? 0 : read->complete_steps;
  }
  if (figures.has_backlog || health.backlog == 0) health.lag = figures.lag();
  // Closing is how an operator gives up a run's stuck steps.
  if (run.closed && is_stored && (status == nullptr || (read != nullptr && !read->settling))) return health;

  const auto add = [&](Condition state, std::string trouble) {
    health.state = std::min(health.state, state);
    health.troubles.push_back(std::move(trouble));
  };
  if (figures.blocked > kLongStall)
    add(Condition::kBlocked,
        fmt::format("ranks have waited {:.0f} s: {}", figures.blocked, figures.blocked_by));
  if (oldest != nullptr && !oldest->problem.empty())
    add(Condition::kProblem, "a step cannot be published: " + oldest->problem);
  if (is_held_up(backlog)) {
    add(Condition::kHeldUp, fmt::format("its oldest unpublished step lacks blocks, and has had none for {}",
                                        age(backlog, backlog.lacking_ms)));
  }
  if (const StepBegun* step =
          read != nullptr && !is_stored && !run.closed ? overdue_step(*read, figures) : nullptr) {
    add(Condition::kHeldUp,
        fmt::format("no writer has ended step {}, and writer 0 has sent nothing of it for {:.0f} s",
                    step->number, seconds_in(step->quiet_ms)));
  }
  if (is_behind(backlog)) {
    add(Condition::kBehind,
        fmt::format("publishing is {} and {} behind", counted(backlog.complete_steps, "step"),
                    age(backlog, backlog.complete_ms)));
  }
  if (!figures.has_backlog && health.backlog > 0) {
    const std::string steps = counted(*health.backlog, "complete step");
    if (!oldest->missing.empty() && !run.closed)
      add(Condition::kHeldUp,
          fmt::format("its oldest unpublished step lacks blocks, and holds up {}", steps));
    if (oldest->missing.empty()) add(Condition::kBehind, fmt::format("it has {} to publish", steps));
  }
  if (health.troubles.empty() && is_stored && !run.closed && oldest != nullptr && !oldest->missing.empty()) {
    add(Condition::kIncomplete,
        fmt::format("its writers have gone, and {} lacks {}. Send them, or close the run",
                    oldest->name(read->declaration), lacking_in(*oldest, read->declaration)));
  }
  if (status != nullptr && !*status)
    add(Condition::kUnknown, "its ledger cannot be read: " + status->error().message);
  if (!figures.doubt.empty() && !run.closed && !(figures.lacks_quorum && figures.blocked > kLongStall))
    add(Condition::kUnknown, "its ranks may be waiting: " + figures.doubt);
  if (health.troubles.empty() && (figures.has_backlog ? backlog.untimed : oldest != nullptr && !is_stored))
    add(Condition::kUnknown,
        "its ledger has moved, and how long its unpublished steps have waited is not known");
  if (figures.running() && figures.blocked <= kLongStall && figures.newest_stall > kLongStall)
    add(Condition::kSlow, fmt::format("ranks waited {:.1f} s in its newest step", *figures.newest_stall));
  return health;
}

double gauge(const HelperReport& report, const std::string& name) {
  const auto found = report.gauges.find(name);
  return found == report.gauges.end() ? 0 : found->second;
}

bool has_any(const HelperReports& reports, const std::string& name) {
  return std::ranges::any_of(reports, [&](const auto& report) { return report && gauge(*report, name) > 0; });
}

}  // namespace tp
