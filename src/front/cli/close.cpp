#include <fmt/format.h>

#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/admin_client.hpp"
#include "operator/admin/services.hpp"
#include "results/reader/reader.hpp"

namespace tp::cli::close_command {
namespace {

struct Options {
  std::string pool;
  std::string name;
  std::string run;
};

// Never guesses between open runs: one of them is usually a restarted job that is still sending.
// With `stem`, only the runs count whose names are that and a key.
Result<RunId> choose_run(AdminClient& client, const std::string& name, const std::string& stem = {}) {
  Result<PoolStatus> status = client.pool_status();
  if (!status) return fail(status.error());
  const Result<LeftRuns> unlisted = client.add_left_runs(status->runs, name);
  if (!unlisted) {
    return fail(unlisted.error().code, "cannot list the runs of \"{}\", so choose one with --run: {}", name,
                unlisted.error().message);
  }
  if (unlisted->more > 0) return fail(Code::kInvalid, "\"{}\" has many runs; choose one with --run", name);
  std::vector<std::string> open;
  std::vector<std::string> closed;
  for (const RunSummary& run : status->runs) {
    if (run.id.name == name && (stem.empty() || is_with_key(run.id.run, stem)))
      (run.closed ? closed : open).push_back(run.id.run);
  }
  // The pool may still have a run whose folder has gone, beside the next of its name.
  open.erase(std::ranges::unique(open).begin(), open.end());
  if (open.size() > 1) {
    return fail(Code::kInvalid, "\"{}\" has several open runs ({}); choose one with --run", name,
                fmt::join(open, ", "));
  }
  if (open.empty() && !unlisted->elsewhere.empty()) return fail(Code::kConflict, "{}", unlisted->elsewhere);
  if (open.empty() && closed.empty()) return fail(Code::kNotFound, "the pool has no simulation \"{}\"", name);
  return RunId{name, open.empty() ? closed.back() : open.front()};
}

Result<> close_run(const PoolFile& pool, const Options& options) {
  AdminClient client(pool);
  Result<RunId> run =
      options.run.empty() ? choose_run(client, options.name) : RunId{options.name, options.run};
  if (!run) return fail(run.error());
  const local::Progress progress = local::throttled(show_progress);
  const auto close = [&] { return client.close_run(*run, [&] { progress("closing " + to_string(*run)); }); };
  Result<> closed = close();
  if (!closed && closed.error().code == Code::kNotFound && !options.run.empty()) {
    run = choose_run(client, options.name, options.run);
    if (!run && run.error().code == Code::kInvalid) return fail(run.error());
    if (run) closed = close();
  }
  if (!closed) return closed;
  fmt::print("Closed {}.\n", to_string(*run));
  if (const Result<RunStatus> left = client.run_statuses({*run}).front(); left && left->open_step_count > 0) {
    fmt::print(
        "Unpublished steps: {}. `tidepool status` lists them, and `tidepool salvage` gets their blocks.\n",
        left->open_step_count);
  }
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("NAME", options->name, "The simulation")->required();
  app.add_option("--run", options->run, "Needed if it has several open runs");
  return [options] {
    return read_pool_file(options->pool).and_then([&](const PoolFile& pool) {
      return close_run(pool, *options);
    });
  };
}

const Command command(Audience::kUsers, "close",
                      "End a run: publish its complete steps and take no more blocks", define);

}  // namespace
}  // namespace tp::cli::close_command
