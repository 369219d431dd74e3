#include <unistd.h>

#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "front/cli/scaling_options.hpp"
#include "helper/daemon/stop_signals.hpp"
#include "operator/local/local_autoscaler.hpp"
#include "operator/local/orphans.hpp"
#include "operator/scaling/follower.hpp"
#include "operator/scaling/hook.hpp"

namespace tp::cli::autoscale_command {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string pool;
  scaling::Limits limits;
  std::string hook;
  double hook_timeout_s = 120;
  bool local = false;
};

Result<> run(const Options& options) {
  if (Result<> valid = scaling::check_limits(options.limits); !valid) return valid;
  const fs::path file = fs::absolute(pool_file_path(options.pool));
  const Result<PoolFile> known = read_pool_file(file);
  if (!known) return fail(known.error());
  if (Result<> enough = scaling::check_bears(options.limits.least, known->failures);
      !enough && !options.local)
    return enough;
  scaling::Resize resize = [&](int size, const PoolStatus& /*pool*/) {
    return local::follow_load(file, size);
  };
  scaling::Revival revival;
  if (options.local) {
    const local::PoolFolder folder(file);
    revival = {[folder] { return local::has_a_dead_process(folder); }, [&] { return local::revive(file); }};
    local::end_with_folder(folder, folder.autoscaler());
  } else {
    if (options.hook.empty())
      return fail(Code::kInvalid, "--hook is required; for a local pool, use `tidepool up --min N --max M`");
    if (access(options.hook.c_str(), X_OK) != 0)
      return fail(Code::kInvalid, "the hook {} is not executable", options.hook);
    resize = [&](int size, const PoolStatus& pool) {
      return scaling::run_hook(fs::absolute(options.hook), file, size, pool,
                               from_seconds(options.hook_timeout_s));
    };
  }
  StopSignals::block();
  return scaling::follow(file, options.limits, resize, revival, StopSignals::arrives_within);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  add_scaling_options(app, options->limits)->required();
  app.add_option("--hook", options->hook, "Run as: PROGRAM POOL_FILE WANTED ACTIVE [HELPER_TO_DRAIN...]")
      ->check(CLI::ExistingFile);
  app.add_option("--hook-timeout", options->hook_timeout_s, "Seconds after which the hook is killed")
      ->check(CLI::Range(0.1, 86400.0))
      ->capture_default_str();
  app.add_flag("--local", options->local)->group("");  // How `up` runs it.
  return [options] { return run(*options); };
}

const Command command(Audience::kOperators, "autoscale",
                      "Resize a pool with its load, through a scheduler hook", define);

}  // namespace
}  // namespace tp::cli::autoscale_command
