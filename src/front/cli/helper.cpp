#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "helper/daemon/helper_process.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/orphans.hpp"

namespace tp::cli::helper_command {
namespace {

struct Options {
  std::string pool;
  HelperProcessOptions process;
  HelperTuning tuning;
};

Result<> run(const Options& options) {
  HelperProcessOptions process = options.process;
  process.release = TIDEPOOL_VERSION;
  if (options.tuning.staging_bytes != 0) process.config.staging_bytes = options.tuning.staging_bytes;
  if (options.tuning.idle_s != 0) process.config.ledger.idle_time = from_seconds(options.tuning.idle_s);
  process.config.analysis.plugin_dir = options.tuning.plugin_dir;
  // A helper that is started again holds saved blocks, which must not wait for a folder of plug-ins.
  if (std::error_code ignored; !options.tuning.plugin_dir.empty() &&
                               !std::filesystem::is_directory(options.tuning.plugin_dir, ignored))
    fmt::print(stderr, "--plugin-dir {} is no folder, so this helper runs no plug-in until it is\n",
               options.tuning.plugin_dir);
  return read_operator_file(options.pool).and_then([&](const PoolFile& pool) {
    process.config.pool = local::name_of_pool(pool, options.pool);
    local::end_with_folder(local::PoolFolder(options.pool), process.config.dir);
    return run_helper_process(pool, process);
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  HelperConfig& config = options->process.config;
  add_pool_argument(app, options->pool);
  app.add_option("--dir", config.dir, "This helper's own folder, on a local disk")->required();
  app.add_option("--id", config.id, "Its name in the pool [the folder's, or a new one]");
  app.add_option("--listen", options->process.listen, "host:port, host or :port [a free seed port, or any]");
  app.add_option("--advertise", config.address,
                 "host or host:port where others reach it [on the seeds' network]");
  app.add_option("--interface", options->process.interface,
                 "Others reach it on this interface or subnet, such as ib0");
  app.add_option("--domain", config.domain, "Helpers that may fail together share one [the host's name]");
  options->tuning.add_to(app);
  return [options] { return run(*options); };
}

const Command command(Audience::kOperators, "helper", "Run one helper in the foreground; SIGTERM drains it",
                      define);

}  // namespace
}  // namespace tp::cli::helper_command
