#include "front/cli/job_check.hpp"

#include <fmt/format.h>

#include <thread>

#include "common/format/over_time.hpp"
#include "common/protocol/check.hpp"
#include "operator/admin/admin_client.hpp"
#include "rank/launch/launcher.hpp"
#include "rank/writer/exit_check.hpp"

namespace tp::cli {
namespace {

constexpr int kStatusUnchecked = 75;  // EX_TEMPFAIL
constexpr int kStatusUnpublishable = 120;
constexpr Duration kAskAgain = 100ms;
constexpr Duration kSettlingTime = 10s;

// It waits out a ledger that is on the move, and the last steps of one that is being closed.
Result<RunStatus> settled_status(const PoolFile& pool, const RunId& run) {
  AdminClient client(pool);
  for (const Instant began = std::chrono::steady_clock::now();; std::this_thread::sleep_for(kAskAgain)) {
    Result<RunStatus> status = client.run_statuses({run}).front();
    const bool is_passing =
        status ? status->settling : status.error().code == Code::kUnavailable && client.pool_status();
    if (!is_passing || std::chrono::steady_clock::now() - began >= kSettlingTime) return status;
  }
}

Result<> check_closed_run(const RunStatus& status) {
  const Declaration& declaration = status.declaration;
  const std::string run = to_string(declaration.id);
  if (status.open_steps.empty()) {
    if (!status.last || next_due(declaration, status.published) > *status.last) return {};
    return fail(Code::kInvalid, "{} has been closed before the step that `finish` named was sent", run);
  }
  const OpenStep& step = status.open_steps.front();
  if (status.settling && step.problem.empty() && status.complete_steps == status.open_step_count)
    return fail(Code::kUnavailable, "cannot check that {} is published: it is still being closed", run);
  return fail(Code::kInvalid, "{} has been closed before its {} was published{}{}", run,
              step.name(declaration), step.problem.empty() ? "" : ": ", step.problem);
}

}  // namespace

void JobCheck::say(const std::string& text) const { fmt::print(stderr, "tidepool {}: {}\n", command_, text); }

void JobCheck::note(const Result<>& checked) {
  if (checked) return;
  say(checked.error().message);
  status_ =
      std::max(status_, checked.error().code == Code::kInvalid ? kStatusUnpublishable : kStatusUnchecked);
}

void JobCheck::note_unchecked(const Error& why) {
  note(fail(Code::kUnavailable, "cannot check that the job's steps are published: {}", why.message));
}

void JobCheck::check_run(const OpenedRun& opened, bool may_have_other_jobs) {
  const Result<PoolFile> pool = read_pool_file(opened.pool_file);
  if (!pool) return note(fail(Code::kUnavailable, "{}", pool.error().message));
  const Result<RunStatus> status = settled_status(*pool, opened.run);
  if (!status && status.error().code == Code::kNotFound) return;  // The job has deleted it.
  if (!status) {
    return note(fail(Code::kUnavailable, "cannot check that {} is published: {}", to_string(opened.run),
                     status.error().message));
  }
  is_finished_[opened] = status->last.has_value();
  note(status->closed ? check_closed_run(*status)
                      : check_ended_job(opened.pool_file, *pool, status->declaration, may_have_other_jobs));
}

void JobCheck::check_launches(const std::string& job) {
  struct Simulation {
    std::set<std::string> launches;
    bool is_finished = true;
  };
  std::map<std::pair<std::string, std::string>, Simulation> simulations;  // By pool and name.
  for (const auto& [opened, is_finished] : is_finished_) {
    if (!opened.run.run.starts_with(job)) continue;
    Simulation& simulation = simulations[{opened.pool_file, opened.run.name}];
    simulation.launches.insert(launch_in_name(job, opened.run.run));
    simulation.is_finished &= is_finished;
  }
  for (const auto& [place, simulation] : simulations) {
    if (simulation.launches.size() < 2 || simulation.is_finished) continue;
    note(fail(Code::kInvalid,
              "{} launches have each written a run of {}, and not all have finished theirs: {}",
              simulation.launches.size(), place.second, kRemedyForPrograms));
  }
}

Result<> add_runs_named(const std::string& beginning, const std::string& pool_file,
                        std::set<OpenedRun>& runs) {
  const Result<PoolFile> pool = read_pool_file(pool_file);
  if (!pool) return fail(pool.error());
  AdminClient client(*pool);
  Result<PoolStatus> status = client.pool_status();
  if (!status) return fail(status.error());
  Result<LeftRuns> unlisted = client.add_left_runs(status->runs, "");
  // A search of the whole store is the last resort.
  const auto has_name = [&](const RunSummary& each) { return each.id.run.starts_with(beginning); };
  if (unlisted && (unlisted->more > 0 || (runs.empty() && std::ranges::none_of(status->runs, has_name))))
    unlisted = client.add_left_runs(status->runs, "", beginning);
  for (const RunSummary& each : status->runs) {
    const auto is_same = [&](const OpenedRun& noted) { return noted.run == each.id; };
    if (has_name(each) && !is_name_of_windows(each.id.name) && std::ranges::none_of(runs, is_same))
      runs.insert({pool_file, each.id});
  }
  return unlisted || !runs.empty() ? Result<>() : fail(unlisted.error());
}

}  // namespace tp::cli
