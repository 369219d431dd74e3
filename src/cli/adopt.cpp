#include "admin/services.hpp"
#include "cli/results_options.hpp"
#include "local/local_pool.hpp"
#include "store/claims.hpp"

namespace tp::cli {
namespace {

Result<> adopt(const RunOptions& options) {
  const Result<PoolFile> pool = read_operator_file(options.store);
  if (!pool) return fail(pool.error());
  const Result<Run> run = options.open_unambiguous();
  if (!run) return fail(run.error());
  const PoolName name = local::name_of_pool(*pool, options.store);
  const Result<Claimable> claimable = check_claim(run->store(), run->id(), name, 0);
  if (claimable) {
    fmt::print("No other pool has {}.\n", to_string(run->id()));
    return {};
  }
  if (claimable.error().code != Code::kConflict) return fail(claimable.error());
  return adopt_run(run->store(), run->id(), name).map([&] {
    fmt::print("Adopted {}. Send its unpublished steps again, and never start its former pool.\n",
               to_string(run->id()));
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<RunOptions>();
  app.add_option("DIR", options->store, "The adopting pool's folder, or its pool file")->required();
  options->add_run_to(app, "Which run; needed if there are several");
  return [options] { return adopt(*options); };
}

const Command kCommand("adopt", "Take over a run from a pool that is gone for good", define);

}  // namespace
}  // namespace tp::cli
