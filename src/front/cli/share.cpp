#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "front/cli/printout.hpp"
#include "operator/admin/admin_client.hpp"

namespace tp::cli::share_command {
namespace {

Action define(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  const auto order = std::make_shared<ShareResults>();
  const auto trim = [](const std::string& text) { return CLI::detail::trim_copy(text); };
  add_pool_argument(app, *path);
  app.add_option_function<std::string>(
      "NAME", [order](const std::string& name) { order->name = name; },
      "The simulation; without it, all of the user's, present and future");
  app.add_option_function<std::string>(
      "--user", [order](const std::string& user) { order->user = user; },
      "With the pool's key: which user's");
  app.add_option("--add", order->add, "Readers to name: ACCOUNT, group:GROUP or everyone")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->transform(trim);
  app.add_option("--remove", order->remove, "Readers to name no longer")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->transform(trim);
  app.add_flag("--apply")->description("Set the folders' access lists afresh, as every `share` does");
  return [=] {
    return read_pool_file(*path)
        .and_then([&](const PoolFile& pool) { return AdminClient(pool).share_results(*order); })
        .map(print_out);
  };
}

const Command kCommand(Audience::kOperators, "share", "Show or change who may read a user's simulations",
                       define);

}  // namespace
}  // namespace tp::cli::share_command
