#include "common/usage/user_settings.hpp"
#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "front/cli/printout.hpp"
#include "operator/admin/services.hpp"
#include "operator/admin/tokens.hpp"

namespace tp::cli::revoke_command {
namespace {

Action define(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  const auto user = std::make_shared<std::string>();
  add_pool_argument(app, *path);
  app.add_option("USER", *user, "The name in the token")->required();
  return [=] {
    return check_user_name(*user)
        .and_then([&] { return read_operator_file(*path); })
        .and_then([&](const PoolFile& pool) { return revoke_token(pool, *user); })
        .map(print_out);
  };
}

const Command kCommand(Audience::kOperators, "revoke",
                       "End a user's token, and the connections that it has open", define);

}  // namespace
}  // namespace tp::cli::revoke_command
