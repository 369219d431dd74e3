#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "helper/setup/store_counter.hpp"
#include "operator/admin/services.hpp"

namespace tp::cli::take_over_command {
namespace {

Action define(CLI::App& app) {
  auto pool = std::make_shared<std::string>();
  add_pool_argument(app, *pool);
  return [pool] {
    return read_operator_file(*pool).and_then(take_over_store).map([](bool has_put_marker) {
      if (has_put_marker) fmt::print("The store has its marker again.\n");
      fmt::print("The pool goes on with the store as it is now.\n");
    });
  };
}

const Command kCommand("take-over", "Go on with a store that was restored, or has lost its marker", define);

}  // namespace
}  // namespace tp::cli::take_over_command
