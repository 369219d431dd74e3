#include <algorithm>

#include "front/cli/command.hpp"
#include "front/cli/pool_options.hpp"
#include "operator/admin/bearing.hpp"
#include "operator/admin/seeds.hpp"
#include "operator/admin/services.hpp"

namespace tp::cli::init_command {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string dir;
  PoolFile pool;
  std::string catalog;
  bool offline = false;
};

// Settles paths and defaults, and checks what can be checked without a network.
Result<PoolFile> complete(PoolFile pool, const std::string& catalog) {
  for (const Address& seed : pool.seeds) {
    if (const Result<> valid = check_address(seed); !valid) return fail(valid.error());
  }
  if (const Result<> enough = check_seed_count(pool.seeds, pool.failures); !enough)
    return fail(enough.error());
  for (const std::string& url : pool.etcd_endpoints) {
    if (!url.starts_with("https://") && !url.starts_with("http://"))
      return fail(Code::kInvalid, "\"{}\" is not an etcd URL such as https://host:2379", url);
  }
  if (pool.store.empty()) return fail(Code::kInvalid, "--store is empty");
  const Result<std::string> location = store_with_catalog(pool.store, catalog);
  if (!location) return fail(location.error());
  pool.store = *location;
  for (std::string* file :
       {&pool.etcd_ca_file, &pool.etcd_cert_file, &pool.etcd_key_file, &pool.etcd_password_file}) {
    if (!file->empty()) *file = fs::absolute(*file);
  }
  if (pool.etcd_prefix.empty()) pool.etcd_prefix = "/tidepool-" + key_to_hex(random_key()).substr(0, 12);
  if (!pool.etcd_prefix.ends_with('/')) pool.etcd_prefix += '/';
  pool.credentials.key = random_key();
  pool.level = kWireVersion;
  return pool;
}

Result<> run(const Options& options) {
  const fs::path file = fs::path(options.dir) / "pool.toml";
  if (fs::exists(file))
    return fail(Code::kConflict, "{} exists; a new key would lock out its helpers and users", file.string());
  const Result<PoolFile> pool = complete(options.pool, options.catalog);
  if (!pool) return fail(pool.error());
  if (!options.offline) {
    if (Result<> usable =
            check_etcd(*pool).and_then([&] { return check_prefix_is_free(*pool); }).and_then([&] {
              return check_store(*pool, StoreAge::kMayBeNew).and_then([&] {
                return name_store_in_etcd(*pool);
              });
            });
        !usable)
      return usable;
  }
  fs::create_directories(options.dir);
  if (Result<> written = write_pool_file(file, *pool); !written) return written;
  if (pool->etcd_cert_file.empty() && pool->etcd_user.empty()) {
    fmt::print(stderr,
               "Warning: etcd takes no client certificate or password, so anyone who reaches it controls the "
               "pool.\n");
  }
  fmt::print(stderr, "{}", advice_on_etcd(pool->failures, pool->etcd_endpoints.size()));
  fmt::print("Wrote {0}. On each machine, start helpers with:\n  tidepool helper {0} --dir LOCAL_FOLDER\n",
             file.string());
  if (pool->failures > 1)
    fmt::print("The pool takes runs once it has helpers in {} failure domains.\n",
               domains_to_bear(pool->failures));
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  PoolFile& pool = options->pool;
  app.add_option("DIR", options->dir, "The folder to write pool.toml in")->required();
  app.add_option("--etcd", pool.etcd_endpoints, "The members' client URLs")->required()->delimiter(',');
  app.add_option("--store", pool.store, "A folder that all helpers share, or an s3:// location")->required();
  app.add_option("--catalog", options->catalog, kCatalogHelp);
  app.add_option("--seeds", pool.seeds, "host:port of helpers that will stay: 16 or more, or all")
      ->required()
      ->delimiter(',');
  app.add_option("--failures", pool.failures, kFailuresHelp)->check(failure_counts())->capture_default_str();
  app.add_option("--etcd-ca", pool.etcd_ca_file, "PEM file of etcd's authority")->check(CLI::ExistingFile);
  CLI::Option* cert = app.add_option("--etcd-cert", pool.etcd_cert_file, "PEM file of a client certificate");
  CLI::Option* key = app.add_option("--etcd-key", pool.etcd_key_file, "PEM file of its key");
  cert->check(CLI::ExistingFile)->needs(key);
  key->check(CLI::ExistingFile)->needs(cert);
  CLI::Option* user = app.add_option("--etcd-user", pool.etcd_user, "If etcd has authentication on");
  CLI::Option* password = app.add_option("--etcd-password-file", pool.etcd_password_file,
                                         "A file whose first line is the password");
  user->needs(password);
  password->check(CLI::ExistingFile)->needs(user);
  app.add_option("--etcd-prefix", pool.etcd_prefix, "Where the pool's keys go in etcd [a fresh one]");
  app.add_flag("--offline", options->offline, "Do not try etcd and the store from this machine");
  return [options] { return run(*options); };
}

const Command command(Audience::kOperators, "init", "Write the pool file of a pool on several machines",
                      define);

}  // namespace
}  // namespace tp::cli::init_command
