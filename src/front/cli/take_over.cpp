#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "helper/setup/store_counter.hpp"
#include "operator/admin/services.hpp"

namespace tp::cli::take_over_command {
namespace {

Action define(CLI::App& app) {
  auto pool = std::make_shared<std::string>();
  add_pool_argument(app, *pool);
  auto folder = std::make_shared<std::string>();
  app.add_option(
      "--helper-folder", *folder,
      "A helper's folder that knows a lost marker's id, for a store that only earlier releases have used");
  return [pool, folder] {
    const auto take_over = [&](const PoolFile& file) { return take_over_store(file, *folder); };
    return read_operator_file(*pool).and_then(take_over).map([](bool has_put_marker) {
      if (has_put_marker) fmt::print("The store has its marker again.\n");
      fmt::print("The pool goes on with the store as it is now.\n");
    });
  };
}

const Command kCommand("take-over", "Go on with a store that was restored, or has lost its marker", define);

}  // namespace
}  // namespace tp::cli::take_over_command
