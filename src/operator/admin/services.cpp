#include "operator/admin/services.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "common/net/event_loop.hpp"
#include "common/store/exclusive.hpp"
#include "common/store/marker.hpp"
#include "common/store/open.hpp"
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

// A server may slip in only some races. Helpers race once each, since hundreds may start together.
constexpr int kOperatorsRaces = 8;

Result<> check_and_mark(Store& store, int races) {
  return check_exclusive_create(store, races).and_then([&] { return mark_store(store); });
}

Error unusable_store(const std::string& location, const Error& cause) {
  return {cause.code, fmt::format("cannot use the store {}: {}", location, cause.message)};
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

EtcdConfig etcd_config(const PoolFile& pool) {
  return {pool.etcd_endpoints, pool.etcd_prefix, pool.etcd_ca_file,      pool.etcd_cert_file,
          pool.etcd_key_file,  pool.etcd_user,   pool.etcd_password_file};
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

std::vector<Address> helpers_in_etcd(const PoolFile& pool) {
  std::vector<Address> addresses;
  if (pool.etcd_endpoints.empty()) return addresses;
  const Hush hush;
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  kv->watch(std::string(keys::kHelpers), [&](const KvUpdate& update) {
    for (const KvChange& change : update.changes) {
      const Buffer value(change.value.value_or(""));
      const Result<HelperEntry> entry = deserialize<HelperEntry>(value.span());
      if (entry && entry->state != HelperState::kLost) addresses.push_back(entry->identity.address);
    }
    loop->stop();
  });
  loop->at(loop->now() + 1s, [&] { loop->stop(); });
  loop->run();
  return addresses;
}

Result<> check_store(const PoolFile& pool, StoreAge age) {
  return open_store(pool.store, age)
      .and_then([](const std::unique_ptr<Store>& store) { return check_and_mark(*store, kOperatorsRaces); })
      .map_error(std::bind_front(unusable_store, pool.store));
}

Result<> check_store_is_there(const PoolFile& pool) {
  return open_store(pool.store, StoreAge::kMustExist).and_then([&](const std::unique_ptr<Store>& store) {
    return store->list("").and_then(
        [&](const auto& /*names*/) { return check_holds_store(*store, pool.store); });
  });
}

Result<std::unique_ptr<Store>> open_checked_store(const PoolFile& pool) {
  return open_store(pool.store, StoreAge::kMustExist)
      .and_then([](std::unique_ptr<Store> store) {
        const std::vector<Store*> parts = store->parts();
        Store& part = *parts[std::random_device()() % parts.size()];
        return check_and_mark(part, 1).map([&] { return std::move(store); });
      })
      .map_error(std::bind_front(unusable_store, pool.store));
}

}  // namespace tp
