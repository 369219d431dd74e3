#include "helper/core/service_check.hpp"

#include "common/async/heartbeat.hpp"

namespace tp {
namespace {

// Of a store with shards it tries the catalog, without which nothing is published.
Result<std::vector<ShardHealth>> try_catalog(Store& store) {
  return try_a_write(*store.parts().front()).map([&] { return shards_to_check(store); });
}

}  // namespace

ServiceCheck::ServiceCheck(Node& node, Kv& kv) : node_(node), kv_(kv), tried_(node.loop) {
  node_.serve(this, &ServiceCheck::serve);
}

void ServiceCheck::serve(const CheckServices& /*request*/, const Caller& caller) {
  if (!trying_etcd_) scope_.spawn(try_etcd());
  if (!trying_store_since_) scope_.spawn(try_store());
  scope_.spawn(answer(caller));
}

Task<> ServiceCheck::answer(Caller caller) {
  const Heartbeat heartbeat(node_.loop, caller, 100ms);
  const Instant store_due = trying_store_since_.value_or(node_.loop.now()) + kProbeTime;
  while (trying_store_since_ && node_.loop.now() < store_due) co_await tried_.until(store_due);
  if (trying_store_since_) health_.store_error = too_slow_for_a_probe();
  std::vector<ShardHealth> shards;
  if (health_.store_error.empty()) shards = co_await shards_.check(health_.shards);
  while (trying_etcd_) co_await tried_.until(Instant::max());
  ServiceHealth health = health_;
  health.shards = std::move(shards);
  caller.reply(Result<ServiceHealth>(std::move(health)));
}

Task<> ServiceCheck::try_etcd() {
  trying_etcd_ = true;
  const auto trying = node_.transact(write_probe());
  const Result<KvOutcome> outcome = co_await trying;
  health_.etcd_error = outcome ? "" : outcome.error().message;
  health_.etcd_members_error.clear();
  if (outcome) {
    const Inbox<Result<>> checking(node_.loop);
    kv_.check_members(checking.sink());
    const Result<> members = co_await checking;
    if (!members) health_.etcd_members_error = members.error().message;
  }
  trying_etcd_ = false;
  tried_.notify();
}

Task<> ServiceCheck::try_store() {
  trying_store_since_ = node_.loop.now();
  const Result<std::vector<ShardHealth>> written = co_await node_.in_store(Lane::kControl, try_catalog);
  health_.store_error = written ? "" : written.error().message;
  if (written) health_.shards = *written;
  trying_store_since_.reset();
  tried_.notify();
}

}  // namespace tp
