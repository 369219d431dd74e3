#include "common/base/wording.hpp"
#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/bearing.hpp"
#include "operator/admin/change_failures.hpp"

namespace tp::cli::failures_command {
namespace {

struct Options {
  std::string pool;
  uint32_t failures = 1;
  double timeout_s = to_seconds(local::Waiting{}.patience);
};

Result<> run(const Options& options) {
  const Result<PoolFile> pool = read_pool_file(options.pool);
  if (!pool) return fail(pool.error());
  if (Result<> changed = change_failures(options.pool, options.failures); !changed) return changed;
  fmt::print(stderr, "{}", advice_on_etcd(options.failures, pool->etcd_endpoints.size()));
  return await_bearing(options.pool, options.failures, from_seconds(options.timeout_s),
                       local::throttled(show_progress))
      .map([&] { fmt::print("The pool bears {}.\n", counted(options.failures, "failure")); });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("N", options->failures, kFailuresHelp)->required()->check(failure_counts());
  app.add_option("--timeout", options->timeout_s, "Seconds to wait for ledgers and copies to follow")
      ->check(CLI::Range(0.1, 86400.0))
      ->capture_default_str();
  return [options] { return run(*options); };
}

const Command command(Audience::kOperators, "failures",
                      "Change how many failures at once a running pool bears", define);

}  // namespace
}  // namespace tp::cli::failures_command
