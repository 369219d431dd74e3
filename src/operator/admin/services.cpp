#include "operator/admin/services.hpp"

#include <spdlog/spdlog.h>

#include "common/net/event_loop.hpp"
#include "helper/node/entries.hpp"

namespace tp {
namespace {

// Keeps warnings out of the log while it exists.
class Hush {
 public:
  Hush() { spdlog::set_level(spdlog::level::err); }
  Hush(const Hush&) = delete;
  Hush& operator=(const Hush&) = delete;
  ~Hush() { spdlog::set_level(before_); }

 private:
  spdlog::level::level_enum before_ = spdlog::get_level();
};

// None if etcd does not answer in time.
std::vector<KvChange> rows_in_etcd(const PoolFile& pool, std::string_view prefix, Duration patience) {
  std::vector<KvChange> rows;
  if (pool.etcd_endpoints.empty()) return rows;
  const Hush hush;
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  kv->watch(std::string(prefix), [&](const KvUpdate& update) {
    rows = update.changes;
    loop->stop();
  });
  loop->at(loop->now() + patience, [&] { loop->stop(); });
  loop->run();
  return rows;
}

}  // namespace

Result<PoolFile> read_operator_file(const std::filesystem::path& path) {
  Result<PoolFile> pool = read_pool_file(path);
  if (pool && !pool->credentials.user.empty()) {
    return fail(Code::kDenied, "{} is the token of user \"{}\"; this needs the pool's key",
                pool_file_path(path).string(), pool->credentials.user);
  }
  return pool;
}

Result<> check_etcd(const PoolFile& pool) {
  const Hush hush;  // Failing is expected while etcd starts, and the caller is told.
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  Result<> answered;
  kv->transact(write_probe(), [&](const Result<KvOutcome>& outcome) {
    if (!outcome) answered = fail(outcome.error().code, "cannot use etcd: {}", outcome.error().message);
    loop->stop();
  });
  loop->run();
  return answered;
}

Result<> check_prefix_is_free(const PoolFile& pool) {
  if (rows_in_etcd(pool, keys::kAlive, 5s).empty()) return {};
  return fail(Code::kConflict,
              "a running pool has the prefix {} in etcd; choose another, or leave --etcd-prefix out",
              pool.etcd_prefix);
}

std::vector<Address> helpers_in_etcd(const PoolFile& pool) {
  std::vector<Address> addresses;
  for (const KvChange& row : rows_in_etcd(pool, keys::kHelpers, 1s)) {
    const Result<HelperEntry> entry = deserialize<HelperEntry>(bytes_of(row.value.value_or("")));
    if (entry && entry->state != HelperState::kLost) addresses.push_back(entry->identity.address);
  }
  return addresses;
}

}  // namespace tp
