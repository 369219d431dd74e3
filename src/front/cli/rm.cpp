#include "front/cli/printout.hpp"
#include "front/cli/results_options.hpp"
#include "operator/admin/admin_client.hpp"
#include "results/reader/removal_order.hpp"

namespace tp::cli::rm_command {
namespace {

struct Options : RunOptions {
  std::optional<int64_t> before;
  bool all = false;
  bool restore_older = false;
};

bool is_closed_in_pool(const PoolFile& pool, const RunId& run) {
  const Result<PoolStatus> status = AdminClient(pool).pool_status();
  return status && status->doubt.empty() && std::ranges::any_of(status->runs, [&](const RunSummary& known) {
           return known.id == run && known.closed;
         });
}

// A user may not write to the store, so with a token the pool does it.
Result<Printout> remove(const Options& options) {
  if (options.all == options.before.has_value())
    return fail(Code::kInvalid, "give one of --before STEP and --all");
  if (options.restore_older && (!options.all || !options.run))
    return fail(Code::kInvalid, "--restore-older needs --all and --run");
  SeeRun look{options.name, options.run, options.all ? SeeRun::kRemoveRun : SeeRun::kRemoveSteps};
  if (options.restore_older) look.purpose = SeeRun::kRestoreOlder;
  const auto order_for = [&](const SeenRun& run) {
    return RemoveResults{run, options.before, options.restore_older};
  };
  const Result<PoolFile> pool = read_pool_file(options.store);
  if (pool && !pool->credentials.user.empty()) {
    AdminClient client(*pool);
    return client.see_run(look).and_then(
        [&](const SeenRun& run) { return client.remove_results(order_for(run)); });
  }
  const Result<Reader> reader = Reader::open(options.store);
  if (!reader) return fail(reader.error());
  const Result<SeenRun> seen =
      see_run(*reader, look, [&](const RunId& run) { return pool && is_closed_in_pool(*pool, run); });
  if (!seen) return fail(seen.error());
  return run_as_seen(reader->store(), *seen).and_then([&](const Run& run) {
    return remove_as_ordered(*reader, run, order_for(*seen));
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->add_to(app, "Which run; needed if there are several");
  app.add_option("--before", options->before, "Delete the published steps with lower numbers than this");
  app.add_flag("--all", options->all, "Delete the whole run, which must be closed");
  app.add_flag("--restore-older", options->restore_older,
               "With --all: put the steps that this restart superseded back into the timeline");
  return [options] { return remove(*options).map(print_out); };
}

const Command kCommand(Audience::kUsers, "rm", "Delete a run, or its old steps", define);

}  // namespace
}  // namespace tp::cli::rm_command
