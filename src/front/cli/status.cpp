#include <nlohmann/json.hpp>

#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/admin_client.hpp"
#include "operator/admin/services.hpp"
#include "operator/admin/status_report.hpp"

namespace tp::cli::status_command {
namespace {

struct Options {
  std::string pool;
  std::string simulation;
  bool json = false;
  bool brief = false;
  bool all = false;
};

// For the runs that have none yet. It drops those that have been deleted.
void add_statuses(AdminClient& client, StatusReport& report) {
  std::vector<RunSummary>& runs = report.pool.runs;
  std::vector<RunId> ids;
  for (size_t i = report.runs.size(); i < runs.size(); ++i) ids.push_back(runs[i].id);
  for (Result<RunStatus>& status : client.run_statuses(ids)) {
    if (status || status.error().code != Code::kNotFound) {
      runs[report.runs.size()].closed |= status && status->closed;
      report.runs.push_back(std::move(status));
    } else {
      runs.erase(runs.begin() + std::ssize(report.runs));
    }
  }
}

// A simulation's listing has only some of its runs, if it has many. The pool's has those that may be stuck.
void add_unfinished_runs(AdminClient& client, StatusReport& report, const std::string& simulation) {
  std::vector<RunSummary>& runs = report.pool.runs;
  std::vector<RunSummary> unfinished;
  report.unchecked = client.add_left_runs(unfinished, "");
  for (const RunSummary& run : unfinished) {
    if (run.id.name != simulation || std::ranges::count(runs, run.id, &RunSummary::id) > 0) continue;
    runs.push_back(run);
    if (report.unlisted->more > 0) --report.unlisted->more;
  }
  std::ranges::sort(runs, {}, &RunSummary::id);
}

Result<StatusReport> gather(const PoolFile& pool, const Options& options) {
  AdminClient client(pool);
  Result<PoolStatus> status = client.pool_status();
  if (!status) {
    if (status.error().permanent()) return fail(status.error());
    return fail(status.error().code, "{}. Is the pool running?", status.error().message);
  }
  StatusReport report{std::move(*status)};
  report.no_seed_answers = client.needed_etcd();
  if (!options.brief || !options.simulation.empty())
    report.unchecked = report.unlisted = client.add_left_runs(report.pool.runs, options.simulation);
  if (!options.simulation.empty() && report.unlisted && report.unlisted->more > 0)
    add_unfinished_runs(client, report, options.simulation);
  if (!options.simulation.empty() && report.pool.runs.empty() && report.unlisted)
    return fail(Code::kNotFound, "the pool has no simulation \"{}\"", options.simulation);
  if (!options.brief) add_statuses(client, report);
  report.etcd_pids = local::observe(options.pool, report.pool);
  if (!options.brief) {
    const bool is_of_pool = pool.credentials.user.empty();
    Result<ServiceHealth> services = is_of_pool ? client.check_services() : ServiceHealth();
    report.checkup = {client.reports_of(report.pool), std::move(services), is_of_pool};
    std::map<RunId, RunFigures> all = figures_of(report.checkup->reports);
    for (const auto& [id, figures] : all) {
      const bool is_wanted = options.simulation.empty() || id.name == options.simulation;
      if (is_wanted && figures.may_wait() && std::ranges::count(report.pool.runs, id, &RunSummary::id) == 0)
        report.pool.runs.push_back({id});
    }
    add_statuses(client, report);
    for (size_t i = 0; i < report.runs.size(); ++i) {
      if (report.runs[i]) add_unended_step(*report.runs[i], all[report.pool.runs[i].id]);
    }
  }
  return report;
}

void show(const StatusReport& report, const Options& options) {
  constexpr auto kKeepGoing = nlohmann::ordered_json::error_handler_t::replace;
  fmt::print("{}", options.json ? status_json(report).dump(-1, ' ', false, kKeepGoing) + '\n'
                                : status_text(report, options.all));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_flag("--json", options->json, "Print one JSON object");
  app.add_option("--simulation", options->simulation, "Show only this simulation's runs");
  app.add_flag("--all", options->all, "List every helper and run of a large pool, as --json does");
  app.add_flag("--brief", options->brief,
               "Leave out steps, and runs that have left the pool, which is quicker");
  return [options] {
    return read_pool_file(options->pool)
        .and_then([&](const PoolFile& pool) { return gather(pool, *options); })
        .map([&](const StatusReport& report) { show(report, *options); });
  };
}

const Command command(Audience::kUsers, "status",
                      "Show the pool's health, helpers, simulations and missing blocks", define);

}  // namespace
}  // namespace tp::cli::status_command
