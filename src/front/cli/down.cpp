#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"

namespace tp::cli::down_command {
namespace {

Action define(CLI::App& app) {
  auto pool = std::make_shared<LocalPoolOptions>();
  pool->add_to(app);
  return [pool] {
    return local::down(pool->dir, pool->waiting()).map([] { fmt::print("The pool is down.\n"); });
  };
}

const Command command(Audience::kOperators, "down", "Drain and stop a local pool", define);

}  // namespace
}  // namespace tp::cli::down_command
