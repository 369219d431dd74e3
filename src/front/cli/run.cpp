#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <set>
#include <thread>

#include "common/format/over_time.hpp"
#include "common/protocol/check.hpp"
#include "front/cli/command.hpp"
#include "operator/admin/admin_client.hpp"
#include "rank/launch/job_process.hpp"
#include "rank/launch/launcher.hpp"
#include "rank/writer/exit_check.hpp"

namespace tp::cli::run_command {
namespace {

constexpr int kStatusUnchecked = 75;  // EX_TEMPFAIL
constexpr int kStatusUnpublishable = 120;
constexpr int kStatusNotRunnable = 126;
constexpr int kStatusNotFound = 127;
constexpr int kStatusOfSignals = 128;
constexpr Duration kAskAgain = 100ms;
constexpr Duration kSettlingTime = 10s;

struct Options {
  std::string pool;
  std::vector<std::string> command;
};

void say(const std::string& text) { fmt::print(stderr, "tidepool run: {}\n", text); }

// As a shell would give it.
int status_of(const std::vector<std::string>& command) {
  const tl::expected<int, std::error_code> status = run_to_end(command);
  if (status) return WIFSIGNALED(*status) ? kStatusOfSignals + WTERMSIG(*status) : WEXITSTATUS(*status);
  say(fmt::format("cannot start {}: {}", command[0], status.error().message()));
  return status.error() == std::errc::no_such_file_or_directory ? kStatusNotFound : kStatusNotRunnable;
}

// For ranks on other machines, whose notes do not reach this one.
Result<> add_runs_named(const std::string& run, const std::string& path, std::set<OpenedRun>& runs) {
  const Result<PoolFile> pool = read_pool_file(path);
  if (!pool) return fail(pool.error());
  AdminClient client(*pool);
  Result<PoolStatus> status = client.pool_status();
  if (!status) return fail(status.error());
  Result<LeftRuns> unlisted = client.add_left_runs(status->runs, "");
  // A search of the whole store is the last resort.
  const auto has_name = [&](const RunSummary& each) { return each.id.run == run; };
  if (unlisted && (unlisted->more > 0 || (runs.empty() && std::ranges::none_of(status->runs, has_name))))
    unlisted = client.add_left_runs(status->runs, "", run);
  for (const RunSummary& each : status->runs) {
    const auto is_same = [&](const OpenedRun& noted) { return noted.run == each.id; };
    if (each.id.run == run && !is_name_of_windows(each.id.name) && std::ranges::none_of(runs, is_same))
      runs.insert({path, each.id});
  }
  return unlisted || !runs.empty() ? Result<>() : fail(unlisted.error());
}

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

Result<> check_run(const OpenedRun& opened, const std::string& jobs_run) {
  const Result<PoolFile> pool = read_pool_file(opened.pool_file);
  if (!pool) return fail(Code::kUnavailable, "{}", pool.error().message);
  const Result<RunStatus> status = settled_status(*pool, opened.run);
  if (!status && status.error().code == Code::kNotFound) return {};  // The job has deleted it.
  if (!status) {
    return fail(Code::kUnavailable, "cannot check that {} is published: {}", to_string(opened.run),
                status.error().message);
  }
  if (status->closed) return check_closed_run(*status);
  return check_ended_job(opened.pool_file, *pool, status->declaration, jobs_run);
}

int judge(const Options& options, const std::string& run, const std::vector<OpenedRun>& noted) {
  std::set<OpenedRun> runs(noted.begin(), noted.end());
  std::set<std::string> pools;
  if (!options.pool.empty()) pools.insert(std::filesystem::absolute(options.pool));
  for (const OpenedRun& opened : noted) pools.insert(opened.pool_file);
  int status = 0;
  for (const std::string& pool : pools) {
    const Result<> found = add_runs_named(run, pool, runs);
    if (found) continue;
    say("cannot check that the job's steps are published: " + found.error().message);
    status = kStatusUnchecked;
  }
  if (pools.empty()) {
    say("no process on this machine has opened a run, so nothing was checked. For other machines, pass "
        "--pool");
  } else if (runs.empty() && status == 0) {
    say(fmt::format(
        "no process on this machine has opened a run, and the pool has none named {}, so nothing was checked",
        run));
  }
  for (const OpenedRun& opened : runs) {
    const Result<> checked = check_run(opened, run);
    if (checked) continue;
    say(checked.error().message);
    status =
        std::max(status, checked.error().code == Code::kInvalid ? kStatusUnpublishable : kStatusUnchecked);
  }
  return status;
}

// Empty if there is no place for one. The job's runs are then found only through --pool.
std::string make_folder_for_notes() {
  for (const std::string& place : {Surroundings().text("TMPDIR", "/tmp"), std::string("/tmp")}) {
    std::string folder = std::filesystem::absolute(place) / "tidepool-run-XXXXXX";
    if (mkdtemp(folder.data()) != nullptr) return folder;
  }
  say("cannot make a folder in TMPDIR or /tmp, so only --pool can find the job's runs");
  return "";
}

Result<int> run_job(const Options& options) {
  if (!options.pool.empty()) {
    if (const Result<PoolFile> pool = read_pool_file(options.pool); !pool) return fail(pool.error());
  }
  const std::string notes = make_folder_for_notes();
  const std::string run = fresh_run({});
  for (const auto& [name, value] : job_variables(run, notes, {}, options.command))
    setenv(name.c_str(), value.c_str(), 1);
  const int status = status_of(options.command);
  const std::vector<OpenedRun> noted = read_opened_runs(notes);
  std::error_code ignored;
  std::filesystem::remove_all(notes, ignored);
  return status != 0 ? status : judge(options, run, noted);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("--pool", options->pool,
                 "The pool's folder or file. Needed for the check if no rank runs on this machine");
  // The arguments are no list option, in which CLI11 would split a word such as "[a,b]".
  options->command.resize(1);
  app.add_option("COMMAND", options->command[0], "The job's launcher, after --, and then its arguments")
      ->required();
  app.prefix_command();
  return [options, &app]() -> Result<> {
    const std::vector<std::string> rest = app.remaining();
    if (rest.empty() || rest.front() != "--")
      return fail(Code::kInvalid,
                  "give only --pool before the command: tidepool run [--pool FILE] -- COMMAND");
    options->command.insert(options->command.end(), rest.begin() + 1, rest.end());
    const Result<int> status = run_job(*options);
    if (!status) return fail(status.error());
    std::exit(*status);
  };
}

const Command command("run", "Start a job under a fresh run name, and fail if its steps cannot be published",
                      define);

}  // namespace
}  // namespace tp::cli::run_command
