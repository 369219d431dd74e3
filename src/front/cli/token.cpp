#include "common/format/layout.hpp"
#include "common/usage/user_settings.hpp"
#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/services.hpp"
#include "operator/admin/tokens.hpp"

namespace tp::cli::token_command {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string pool;
  std::string user;
  std::string output;
};

// Only a token may be overwritten: a slip must not destroy the one copy of a pool's key.
Result<> check_output(const fs::path& output) {
  if (!fs::exists(output)) return {};
  const Result<PoolFile> existing = read_pool_file(output);
  if (existing && !existing->credentials.user.empty()) return {};
  return fail(Code::kConflict, "{} exists, and is not a token", output.string());
}

Result<> issue(const PoolFile& pool, const Options& options) {
  fs::path output = options.output;
  if (output.empty()) {
    output = pool_file_path(options.pool).parent_path() / "tokens" / (layout::escape(options.user) + ".toml");
    fs::create_directories(output.parent_path());
  }
  const Result<Credentials> current = current_token(pool, options.user);
  if (!current) {
    fmt::print(stderr, "This is the user's first token, which is of no use if it was revoked. Tidepool {}\n",
               current.error().message);
  }
  const Credentials first = derive_user_credentials(pool.credentials.key, options.user);
  const PoolFile token{pool.seeds, current.value_or(first), pool.store};
  return check_output(output).and_then([&] { return write_pool_file(output, token); }).map([&] {
    fmt::print("{}\n", output.string());
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("USER", options->user, "The user's name")->required();
  app.add_option("-o,--output", options->output, "The file to write [DIR/tokens/USER.toml]");
  return [options] {
    return check_user_name(options->user)
        .and_then([&] { return read_operator_file(options->pool); })
        .and_then([&](const PoolFile& pool) { return issue(pool, *options); });
  };
}

const Command command(Audience::kOperators, "token",
                      "Issue a pool file that can write only one user's simulations", define);

}  // namespace
}  // namespace tp::cli::token_command
