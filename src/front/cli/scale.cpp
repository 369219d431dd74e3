#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/local/own_pool.hpp"

namespace tp::cli::scale_command {
namespace {

Action define(CLI::App& app) {
  auto pool = std::make_shared<LocalPoolOptions>();
  auto helpers = std::make_shared<int>();
  pool->add_to(app);
  app.add_option("N", *helpers, "How many helpers, 3 or more, or 5 to bear two failures")->required();
  return [pool, helpers] {
    if (Result<> own = local::check_not_refused(pool->dir); !own) return own;
    return local::scale(pool->dir, *helpers, pool->waiting()).map([&] {
      fmt::print("The pool has {} helpers.\n", *helpers);
    });
  };
}

const Command command(Audience::kOperators, "scale", "Start or drain a local pool's helpers", define);

}  // namespace
}  // namespace tp::cli::scale_command
