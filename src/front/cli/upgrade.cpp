#include <fmt/format.h>

#include "common/store/open.hpp"
#include "front/cli/pool_options.hpp"
#include "front/cli/results_options.hpp"
#include "helper/upgrade/earlier_runs.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/gathering.hpp"
#include "operator/local/local_pool.hpp"

namespace tp::cli::upgrade_command {
namespace {

// One run that fails does not hold up the others.
Result<> mark_runs(Store& store, const PoolName& pool) {
  const Result<std::vector<RunId>> names = upgrade::list_run_folders(store);
  if (!names) return fail(names.error());
  const auto progress = local::throttled(show_progress);
  Result<> all;
  for (size_t done = 0; const RunId& name : *names) {
    progress(fmt::format("run {} of {}", ++done, names->size()));
    const Result<> marked = upgrade::mark_earlier_runs(store, name, pool);
    if (all) all = marked;
  }
  return all.and_then([&] { return upgrade::note_upgraded(store); });
}

Result<> upgrade_pool(const std::string& path) {
  const Result<PoolFile> pool = read_operator_file(path);
  if (!pool) return fail(pool.error());
  return local::gather_store(path, *pool, show_progress)
      .and_then([&] { return open_store(pool->store, StoreAge::kMustExist, std::chrono::minutes(2)); })
      .and_then([&](const std::unique_ptr<Store>& store) {
        return mark_runs(*store, local::name_of_pool(*pool, path));
      })
      .map([] { fmt::print("The store is up to date.\n"); });
}

Action define(CLI::App& app) {
  auto pool = std::make_shared<std::string>();
  add_pool_argument(app, *pool);
  return [pool] { return upgrade_pool(*pool); };
}

const Command kCommand("upgrade", "Bring what earlier releases left in the store up to date", define);

}  // namespace
}  // namespace tp::cli::upgrade_command
