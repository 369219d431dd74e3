#include "operator/admin/seeds.hpp"

#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/admin_client.hpp"
#include "operator/admin/services.hpp"

namespace tp::cli::seeds_command {
namespace {

struct Options {
  std::string pool;
  std::vector<std::string> others;
  Address via;
};

Result<> check_same_pool(const PoolFile& pool, const std::string& path) {
  const Result<PoolFile> other = read_pool_file(path);
  if (!other) return fail(other.error());
  const auto& [user, key, serial] = other->credentials;
  if (key ==
      (user.empty() ? pool.credentials : derive_user_credentials(pool.credentials.key, user, serial)).key)
    return {};
  return fail(Code::kInvalid, "{} belongs to another pool", path);
}

Result<> refresh(const PoolFile& pool, const Options& options) {
  for (const std::string& path : options.others) {
    if (Result<> same = check_same_pool(pool, path); !same) return same;
  }
  PoolFile contact = pool;
  if (!options.via.empty()) contact.seeds = {options.via};
  const Result<PoolStatus> status = AdminClient(contact).pool_status();
  if (!status) return fail(status.error());
  if (!status->doubt.empty()) {
    return fail(Code::kUnavailable, "the list of helpers may be old, since {}. Mend etcd, or use --via",
                status->doubt);
  }
  const std::vector<Address> seeds = choose_seeds(identify_seeds(pool, *status), *status);
  if (seeds.empty()) return fail(Code::kUnavailable, "no helper is active");
  std::vector<std::string> paths = options.others;
  paths.insert(paths.begin(), options.pool);
  for (const std::string& path : paths) {
    if (Result<> replaced = replace_seeds(path, seeds); !replaced) return replaced;
    fmt::print("{}: {} seeds\n", pool_file_path(path).string(), seeds.size());
  }
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_pool_argument(app, options->pool);
  app.add_option("FILE", options->others, "Tokens and other pool files to give the same seeds");
  app.add_option("--via", options->via, "host:port of a helper to ask, if no seed is left");
  return [options] {
    return read_operator_file(options->pool).and_then([&](const PoolFile& pool) {
      return refresh(pool, *options);
    });
  };
}

const Command command(Audience::kOperators, "seeds", "Refresh a pool file's seeds from the running pool",
                      define);

}  // namespace
}  // namespace tp::cli::seeds_command
