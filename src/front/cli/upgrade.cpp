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

Result<> finish(const std::string& path) {
  const Result<PoolFile> pool = read_operator_file(path);
  if (!pool) return fail(pool.error());
  if (Result<> raised = raise_level_in_etcd(*pool); !raised) return raised;
  if (const Result<> kept = pool->level == kWireVersion ? Result<>() : replace_level(path, kWireVersion);
      !kept)
    return fail(kept.error().code, "the pool has the new level, but its pool file does not: {}",
                kept.error().message);
  fmt::print("The pool has level {}.\n", kWireVersion);
  return {};
}

struct Options {
  std::string pool;
  bool finish = false;
};

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_flag("--finish", options->finish,
               "Raise the pool's level to this release's, once all helpers run it. There is no way back");
  return [options] { return options->finish ? finish(options->pool) : upgrade_pool(options->pool); };
}

const Command kCommand(Audience::kOperators, "upgrade",
                       "Bring the store, or the pool's level, up to this release", define);

}  // namespace
}  // namespace tp::cli::upgrade_command
