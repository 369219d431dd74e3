#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>

#include "common/format/text.hpp"
#include "front/cli/command.hpp"
#include "front/cli/job_check.hpp"
#include "rank/launch/job_process.hpp"
#include "rank/launch/launcher.hpp"
#include "rank/launch/program_log.hpp"

namespace tp::cli::run_command {
namespace {

constexpr int kStatusNotRunnable = 126;
constexpr int kStatusNotFound = 127;
constexpr int kStatusOfSignals = 128;

struct Options {
  std::string pool;
  std::optional<std::string> name;
  bool shares = false;
  bool execs = false;
  std::vector<std::string> command;
};

// As a shell would give it.
int status_of(const Options& options, const JobCheck& check) {
  const tl::expected<int, std::error_code> status =
      options.execs ? tl::unexpected(become(options.command)) : run_to_end(options.command);
  if (status) return WIFSIGNALED(*status) ? kStatusOfSignals + WTERMSIG(*status) : WEXITSTATUS(*status);
  check.say(fmt::format("cannot start {}: {}", options.command[0], status.error().message()));
  return status.error() == std::errc::no_such_file_or_directory ? kStatusNotFound : kStatusNotRunnable;
}

int judge(const Options& options, const Job& job, const std::vector<OpenedRun>& noted, JobCheck& check) {
  std::set<OpenedRun> runs(noted.begin(), noted.end());
  std::set<std::string> pools;
  if (!options.pool.empty()) pools.insert(std::filesystem::absolute(options.pool));
  for (const OpenedRun& opened : noted) pools.insert(opened.pool_file);
  // For ranks on other machines, whose notes do not reach this one.
  for (const std::string& pool : pools) {
    if (const Result<> found = add_runs_named(job.name, pool, runs); !found)
      check.note_unchecked(found.error());
  }
  const auto is_noted = [&](const OpenedRun& opened) { return std::ranges::count(noted, opened) > 0; };
  const bool is_named = job.runs == Job::Runs::kNamed;
  std::erase_if(
      runs, [&](const OpenedRun& each) { return is_named && each.run.run != job.name && !is_noted(each); });
  if (pools.empty()) {
    check.say(
        "no process on this machine has opened a run, so nothing was checked. For other machines, pass "
        "--pool");
  } else if (runs.empty() && check.status() == 0) {
    check.say(fmt::format(
        "no process on this machine has opened a run, and the pool has none named {}, so nothing was checked",
        job.name));
  }
  for (const OpenedRun& opened : runs) {
    const std::string& run = opened.run.run;
    const bool is_ours =
        run.starts_with(job.name) && (is_noted(opened) || !may_be_of_a_submitted_job(job.name, run));
    check.check_run(opened, is_named || !is_ours);
  }
  if (job.runs == Job::Runs::kOneForEachLaunch) check.check_launches(job.name);
  return check.status();
}

// Empty if there is no place for one. The job's runs are then found only through --pool.
std::string make_folder_for_notes(const JobCheck& check) {
  for (const std::string& place : {Surroundings().text("TMPDIR", "/tmp"), std::string("/tmp")}) {
    std::string folder = std::filesystem::absolute(place) / "tidepool-run-XXXXXX";
    if (mkdtemp(folder.data()) != nullptr) return folder;
  }
  check.say("cannot make a folder in TMPDIR or /tmp, so only --pool can find the job's runs");
  return "";
}

Result<int> run_job(const Options& options) {
  if (!options.pool.empty()) {
    if (const Result<PoolFile> pool = read_pool_file(options.pool); !pool) return fail(pool.error());
  }
  Job job{.name = options.name.value_or(fresh_run({})), .has_judge = !options.execs};
  if (const Result<> valid = check_name("the run's name", job.name); !valid) return fail(valid.error());
  if (options.shares) job.runs = Job::Runs::kShared;
  if (options.name) job.runs = Job::Runs::kNamed;
  JobCheck check("run");
  const std::string notes = job.has_judge ? make_folder_for_notes(check) : "";
  std::map<std::string, std::string> variables = job_variables(job, notes, {});
  variables.merge(start_program_log(job.name));
  for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
  const int status = status_of(options, check);
  const std::vector<OpenedRun> noted = read_opened_runs(notes);
  std::error_code ignored;
  std::filesystem::remove_all(notes, ignored);
  return status != 0 ? status : judge(options, job, noted, check);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::Option* const pool =
      app.add_option("--pool", options->pool,
                     "The pool's folder or file. Needed for the check if no rank runs on this machine");
  app.add_flag("--share", options->shares, "All the job's launches and programs write to one run");
  app.add_option("--name", options->name,
                 "The same, and that run has this name. Give a new one for each job");
  app.add_flag("--exec", options->execs,
               "Become the command, so that no signal is passed on. Follow it with `tidepool check`")
      ->excludes(pool);
  // The arguments are no list option, in which CLI11 would split a word such as "[a,b]".
  options->command.resize(1);
  app.add_option("COMMAND", options->command[0], "The job's launcher, after --, and then its arguments")
      ->required();
  app.prefix_command();
  return [options, &app]() -> Result<> {
    const std::vector<std::string> rest = app.remaining();
    if (rest.empty() || rest.front() != "--")
      return fail(Code::kInvalid,
                  "give only its own options before the command: tidepool run [OPTIONS] -- COMMAND");
    options->command.insert(options->command.end(), rest.begin() + 1, rest.end());
    const Result<int> status = run_job(*options);
    if (!status) return fail(status.error());
    std::exit(*status);
  };
}

const Command command(Audience::kUsers, "run",
                      "Start a job under a fresh run name, and fail if its steps cannot be published",
                      define);

}  // namespace
}  // namespace tp::cli::run_command
