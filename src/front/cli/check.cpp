#include <fmt/format.h>

#include <cstdlib>
#include <regex>

#include "front/cli/command.hpp"
#include "front/cli/job_check.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/admin_client.hpp"
#include "rank/launch/origin.hpp"

namespace tp::cli::check_command {
namespace {

struct Options {
  std::string pool;
  std::string name;
  std::string run;
};

// The name that `tidepool run` gave the job of this run. Empty if it has given none.
std::string job_of(const std::string& run) {
  static const std::regex of_a_job(R"(([^-]*\.)?run[0-9a-f]{12}(\.[0-9]+)?)");
  const std::string stem = run.substr(0, run.find('-'));
  return std::regex_match(stem, of_a_job) ? stem : "";
}

// Slurm gives a job that it has requeued the same id. Default runs have that first, and the restarts last.
bool is_of_an_earlier_attempt(const std::string& run, const Surroundings& surroundings) {
  const std::string stem = run.substr(0, run.find('-'));
  if (!stem.starts_with(surroundings.text("SLURM_JOB_ID") + '.')) return false;
  for (uint32_t restarts = 0; restarts < surroundings.number("SLURM_RESTART_COUNT"); ++restarts) {
    if (stem.ends_with(fmt::format(".{}", restarts))) return true;
  }
  return false;
}

Result<std::set<OpenedRun>> find_newest(const Options& options, const PoolFile& pool) {
  AdminClient client(pool);
  Result<PoolStatus> status = client.pool_status();
  if (!status) return fail(status.error());
  const Result<LeftRuns> unlisted = client.add_left_runs(status->runs, options.name);
  if (!unlisted) return fail(unlisted.error());
  if (unlisted->more > 0)
    return fail(Code::kInvalid, "\"{}\" has many runs; choose one with --run", options.name);
  std::vector<RunId> runs;
  for (const RunSummary& each : status->runs) runs.push_back(each.id);
  std::map<uint64_t, RunId> by_age;
  for (const Result<RunStatus>& each : client.run_statuses(runs)) {
    if (!each && each.error().code == Code::kNotFound) continue;
    if (!each) return fail(each.error());
    if (!each->sequence) return fail(Code::kUnavailable, "the store does not say which run is the newest");
    by_age[*each->sequence] = each->declaration.id;
  }
  std::set<OpenedRun> found;
  if (by_age.empty()) return found;
  const RunId& newest = by_age.rbegin()->second;
  const std::string job = job_of(newest.run);
  for (const auto& [age, run] : by_age) {
    if (run == newest || (!job.empty() && job_of(run.run) == job)) found.insert({options.pool, run});
  }
  return found;
}

Result<std::set<OpenedRun>> find_named(const Options& options) {
  std::set<OpenedRun> runs;
  if (const Result<> found = add_runs_named(options.run, options.pool, runs); !found)
    return fail(found.error());
  std::erase_if(
      runs, [&](const OpenedRun& each) { return !options.name.empty() && each.run.name != options.name; });
  const auto is_longer = [&](const OpenedRun& each) { return each.run.run != options.run; };
  if (!std::ranges::all_of(runs, is_longer)) std::erase_if(runs, is_longer);
  std::erase_if(runs, [&](const OpenedRun& each) {
    return is_longer(each) && is_of_an_earlier_attempt(each.run.run, {});
  });
  return runs;
}

Result<int> check_runs(const Options& options) {
  if (options.name.empty() && options.run.empty())
    return fail(Code::kInvalid, "give a simulation's NAME, or --run");
  const Result<PoolFile> pool = read_pool_file(options.pool);
  if (!pool) return fail(pool.error());
  JobCheck check("check");
  const Result<std::set<OpenedRun>> runs =
      options.run.empty() ? find_newest(options, *pool) : find_named(options);
  if (!runs && runs.error().permanent()) return fail(runs.error());
  if (!runs) {
    check.note_unchecked(runs.error());
    return check.status();
  }
  if (runs->empty()) return fail(Code::kNotFound, "the pool has no such run");
  std::set<std::string> jobs;
  for (const OpenedRun& each : *runs) {
    fmt::print("Checking {}.\n", to_string(each.run));
    check.check_run(each, false);
    if (const std::string job = job_of(each.run.run); !job.empty()) jobs.insert(job);
  }
  for (const std::string& job : jobs) check.check_launches(job);
  return check.status();
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("NAME", options->name, "The simulation. Without --run, its newest job is checked");
  app.add_option("--run", options->run, "The run, or else the beginning of the names of several");
  return [options]() -> Result<> {
    const Result<int> status = check_runs(*options);
    if (!status) return fail(status.error());
    std::exit(*status);
  };
}

const Command command(Audience::kUsers, "check",
                      "After a job has ended, fail if its steps cannot be published", define);

}  // namespace
}  // namespace tp::cli::check_command
