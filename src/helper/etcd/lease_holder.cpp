#include "helper/etcd/lease_holder.hpp"

#include <spdlog/spdlog.h>

namespace tp::etcd {
namespace {

constexpr int64_t kTtlSeconds = 5;
constexpr Duration kRenewEvery = 1500ms;
constexpr Duration kCheckEvery = 15s;  // In case the key was deleted or overwritten.
constexpr Duration kRevokeLimit = 500ms;

}  // namespace

LeaseHolder::LeaseHolder(Loop& loop, Gateway& gateway) : loop_(loop), gateway_(gateway), changed_(loop) {
  scope_.spawn(run());
}

LeaseHolder::~LeaseHolder() {
  if (lease_ != 0) gateway_.call_and_wait(Messages::revoke(lease_), kRevokeLimit);
}

void LeaseHolder::hold(const std::string& key, const std::string& value) {
  Held& held = held_[key];
  held.value = value;
  held.check_at = {};
  changed_.ring();
}

Task<> LeaseHolder::run() {
  co_await changed_;
  Backoff backoff(loop_, 50ms, 1s);
  while (true) {
    bool sound = co_await renew();
    const Instant renew_at = loop_.now() + kRenewEvery;
    for (auto& [key, held] : held_) {
      if (sound && held.check_at <= loop_.now()) sound = co_await settle(key, held);
    }
    if (sound) backoff.reset();
    const Instant wake_at = sound ? renew_at : loop_.now() + backoff.next();
    co_await changed_.until(wake_at);
  }
}

// A lease is given up only once etcd says that it has ended. So a late put can never tie a key to a live
// lease that nobody renews.
Task<bool> LeaseHolder::renew() {
  if (lease_ != 0) {
    Task renewal = gateway_.call(Messages::keep_alive(lease_), gateway_.patience());
    const Result<Reply> renewed = co_await renewal;
    if (!renewed || renewed->ttl_s > 0) co_return renewed.has_value();
    spdlog::warn("the lease in etcd has expired; taking a new one");
    lease_ = 0;
  }
  Task grant = gateway_.call(Messages::grant(kTtlSeconds), gateway_.patience());
  const Result<Reply> granted = co_await grant;
  if (!granted) co_return false;
  lease_ = granted->lease;
  for (auto& [key, held] : held_) held.check_at = {};
  co_return true;
}

Task<bool> LeaseHolder::settle(std::string key, Held& held) {
  Task get = gateway_.call(gateway_.messages().get(key), gateway_.patience());
  const Result<Reply> found = co_await get;
  if (!found) co_return false;
  const StoredKey stored = found->keys.empty() ? StoredKey() : found->keys.front();
  if (stored.lease == lease_) held.claimed = true;
  if (stored.lease != lease_ && stored.lease != 0 && held.claimed) co_return true;  // Look again next round.

  const std::string value = held.value;
  if (stored.lease != lease_ || stored.value != value) {
    const KvTransaction transaction{.unchanged = {{key, stored.modified}}, .puts = {{key, value}}};
    Task put = gateway_.call(gateway_.messages().transact(transaction, lease_), gateway_.patience());
    const Result<Reply> outcome = co_await put;
    if (!outcome || !outcome->succeeded) co_return false;
    held.claimed = true;
  }
  if (held.value == value) held.check_at = loop_.now() + kCheckEvery;
  co_return true;
}

}  // namespace tp::etcd
