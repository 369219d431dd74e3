#include <fmt/ranges.h>

#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "helper/setup/helper_folder.hpp"
#include "helper/setup/store_counter.hpp"
#include "operator/admin/announce_take_over.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/hand_back.hpp"
#include "operator/local/moved_pool.hpp"

namespace tp::cli::take_over_command {
namespace {

using Names = std::vector<std::string>;
using Helpers = std::map<std::string, Address>;

// A local pool's etcd may be stopped. Its `up` names the store.
Result<Names> let_helpers_in(const std::string& path, const PoolFile& pool) {
  const local::PoolFolder folder(path);
  if (!std::filesystem::exists(folder.settings_file()))
    return name_store_in_etcd(pool).and_then([&] { return let_moved_helpers_in(pool); });
  Result<Names> names = local::let_moved_folders_in(folder);
  if (!names) return names;
  const Result<> returned = names->empty() ? Result<>() : local::hand_back(folder.root());
  if (!returned) return fail(returned.error());
  if (!check_etcd(pool)) return names;
  return let_moved_helpers_in(pool).map([&](Names running) {
    running.insert(running.end(), names->begin(), names->end());
    return running;
  });
}

// A local pool's helpers may run without their etcd.
Result<Helpers> list_helpers(const std::string& path, const PoolFile& pool) {
  local::PoolFolder folder(path);
  if (!std::filesystem::exists(folder.settings_file()) || check_etcd(pool))
    return list_helpers_in_etcd(pool, 5s);
  return folder.load_settings().map([&] {
    Helpers running;
    for (const int number : folder.helper_numbers()) {
      const std::string name = local::helper_name(number);
      if (inspect_helper_folder(folder.helper(number)).pid && folder.settings.ports.contains(name))
        running[name] = folder.address(name);
    }
    return running;
  });
}

Result<> take_over(const std::string& path, const std::string& helper_folder) {
  const Result<PoolFile> pool = read_operator_file(path);
  if (!pool) return fail(pool.error());
  const Result<bool> has_put_marker = take_over_store(*pool, helper_folder);
  if (!has_put_marker) return fail(has_put_marker.error());
  if (*has_put_marker) fmt::print("The store has its marker again.\n");
  const Result<Names> moved = let_helpers_in(path, *pool);
  if (!moved) return fail(moved.error());
  if (!moved->empty())
    fmt::print("These go on where their folders are now, and any at the former places stop: {}.\n",
               fmt::join(*moved, ", "));
  Result<Helpers> helpers = list_helpers(path, *pool);
  if (!helpers) return fail(helpers.error());
  for (const std::string& id : *moved) helpers->erase(id);  // They start with nothing in memory.
  return announce_take_over(*pool, *helpers).map([] {
    fmt::print("The pool goes on with the store as it is now.\n");
  });
}

Action define(CLI::App& app) {
  auto pool = std::make_shared<std::string>();
  add_pool_argument(app, *pool);
  auto folder = std::make_shared<std::string>();
  app.add_option(
      "--helper-folder", *folder,
      "A helper's folder that knows a lost marker's id, for a store that only earlier releases have used");
  return [pool, folder] { return take_over(*pool, *folder); };
}

const Command kCommand(Audience::kOperators, "take-over",
                       "Go on with a pool that has moved, or a store that is new or restored", define);

}  // namespace
}  // namespace tp::cli::take_over_command
