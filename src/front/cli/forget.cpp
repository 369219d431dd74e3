#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/admin_client.hpp"
#include "operator/admin/services.hpp"

namespace tp::cli::forget_command {
namespace {

Action define(CLI::App& app) {
  auto path = std::make_shared<std::string>();
  auto helper = std::make_shared<HelperId>();
  add_pool_argument(app, *path);
  app.add_option("HELPER", *helper, "The id of a silent helper")->required();
  return [path, helper] {
    return read_operator_file(*path)
        .and_then([&](const PoolFile& pool) {
          AdminClient client(pool);
          // That finds a helper that has etcd, which the seeds may have lost.
          return client.pool_status().and_then(
              [&](const PoolStatus& /*status*/) { return client.forget_helper(*helper); });
        })
        .map([&] { fmt::print("Helper {} is declared lost.\n", *helper); });
  };
}

const Command command(Audience::kOperators, "forget", "Declare that a helper and its disk will not come back",
                      define);

}  // namespace
}  // namespace tp::cli::forget_command
