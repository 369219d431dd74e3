#include "common/pool/pool_file.hpp"
#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "front/cli/scaling_options.hpp"
#include "operator/admin/bearing.hpp"
#include "operator/local/own_pool.hpp"

namespace tp::cli::up_command {
namespace {

struct Options {
  LocalPoolOptions pool;
  HelperTuning tuning;
  scaling::Limits limits;
  local::UpOptions up;
  std::string catalog;
};

Result<> run(const Options& options) {
  local::UpOptions up = options.up;
  const Result<std::string> store = store_with_catalog(up.store, options.catalog);
  if (!store) return fail(store.error());
  up.store = *store;
  if (options.limits.most > 0) up.limits = options.limits;
  const HelperTuning& tuning = options.tuning;
  if (tuning.staging_bytes != 0) up.helper_options["--staging-limit"] = std::to_string(tuning.staging_bytes);
  if (tuning.idle_s != 0) up.helper_options["--idle-time"] = std::to_string(tuning.idle_s);
  if (!tuning.plugin_dir.empty())
    up.helper_options["--plugin-dir"] = std::filesystem::absolute(tuning.plugin_dir);
  if (Result<> own = local::check_not_refused(options.pool.dir); !own) return own;
  return local::up(options.pool.dir, up, options.pool.waiting()).map([&](int helpers) {
    if (const Result<PoolFile> pool = read_pool_file(options.pool.dir); pool && up.failures)
      fmt::print(stderr, "{}", advice_on_etcd(*up.failures, pool->etcd_endpoints.size()));
    fmt::print("The pool is up with {} helpers: {}\n", helpers, pool_file_path(options.pool.dir).string());
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->pool.add_to(app);
  app.add_option("--helpers", options->up.helpers,
                 "How many, 3 or more, or 5 with --failures 2 [as last time, or 4]");
  app.add_option("--failures", options->up.failures, fmt::format("{} [as last time, or 1]", kFailuresHelp))
      ->check(failure_counts());
  add_scaling_options(app, options->limits);
  app.add_option("--etcd-members", options->up.etcd_members, "Of a new pool [1]")
      ->check(CLI::IsMember({1, 3, 5}));
  app.add_option("--store", options->up.store, "Of a new pool: a folder or an s3:// location [DIR/store]");
  app.add_option("--catalog", options->catalog, kCatalogHelp);
  options->tuning.add_to(app);
  app.get_option("--plugin-dir")->check(CLI::ExistingDirectory);
  return [options] { return run(*options); };
}

const Command command(Audience::kOperators, "up", "Start or resume a pool on this machine", define);

}  // namespace
}  // namespace tp::cli::up_command
