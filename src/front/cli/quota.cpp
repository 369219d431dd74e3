#include <fmt/format.h>

#include "common/base/wording.hpp"
#include "common/store/marker.hpp"
#include "common/usage/size.hpp"
#include "common/usage/user_settings.hpp"
#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/services.hpp"

namespace tp::cli::quota_command {
namespace {

struct Options {
  std::string pool;
  std::string user;
  std::vector<std::string> size;  // A number and its unit may come as two words.
};

Result<> set_quota(Store& store, const std::string& user, const std::string& size) {
  if (const std::string word = CLI::ignore_case(size); word == "none" || word == "unlimited")
    return remove_user_setting(store, user, Quota::kName);
  return parse_size(size).and_then(
      [&](uint64_t bytes) { return write_user_setting(store, user, Quota{bytes}); });
}

// A user's rights need not cover the store's id.
Result<std::unique_ptr<Store>> open_as_reader(const std::string& location) {
  return open_store(location).and_then([&](std::unique_ptr<Store> store) {
    return check_holds_store(*store, location).map([&] { return std::move(store); });
  });
}

Result<> apply(const Options& options) {
  const bool sets = !options.size.empty();
  const Result<std::unique_ptr<Store>> store =
      (sets ? read_operator_file(options.pool) : read_pool_file(options.pool))
          .and_then([&](const PoolFile& pool) {
            return sets ? open_store(pool.store, StoreAge::kMustExist) : open_as_reader(pool.store);
          });
  if (!store) return fail(store.error());
  const Result<> set =
      sets ? set_quota(**store, options.user, fmt::to_string(fmt::join(options.size, " "))) : Result<>();
  return set.and_then([&] { return read_user_setting<Quota>(**store, options.user); })
      .map([&](const std::optional<Quota>& quota) {
        if (!quota) return fmt::print("{} has no quota\n", options.user);
        fmt::print("{} may store {} ({}){}\n", options.user, size_text(quota->store_bytes),
                   counted(quota->store_bytes, "byte"),
                   quota->store_bytes == 0 ? ", so every send is busy. For no limit, give --store none" : "");
      });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("USER", options->user, "The name in the user's token")->required();
  app.add_option("--store", options->size, "The most that the user may store, such as 500GB or 2TiB, or none")
      ->type_name("SIZE")
      ->expected(1, 2);
  return [options] { return check_user_name(options->user).and_then([&] { return apply(*options); }); };
}

const Command kCommand(Audience::kOperators, "quota", "Show or set how much a user may store", define);

}  // namespace
}  // namespace tp::cli::quota_command
