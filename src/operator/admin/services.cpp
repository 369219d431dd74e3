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

}  // namespace tp
