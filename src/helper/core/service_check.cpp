#include "helper/core/service_check.hpp"

#include "common/async/heartbeat.hpp"
#include "common/store/ballast.hpp"
#include "common/store/shards.hpp"

namespace tp {
namespace {

constexpr Duration kProbeTime = 2s;

// A copy of a shard takes writes too. `part` counts as in Store::parts().
Result<> probe_part(Store& store, size_t part) {
  std::vector<ShardInfo> shards = known_shards(store).value_or(std::vector<ShardInfo>());
  std::erase_if(shards,
                [](const ShardInfo& one) { return one.has_catalog || one.state > ShardState::kRetiring; });
  if (part == 0 || part > shards.size()) return {};
  return probe_shard(store, shards[part - 1].id).map([](const ShardProbe& /*probe*/) {});
}

Result<> write_and_remove(Store& store, size_t part) {
  const std::vector<Store*> parts = store.parts();
  Store& one = *parts[part % parts.size()];
  const std::string key =
      kRoomProbe;  // Always the same, so that the next try removes what an outage has left.
  const Result<> written = one.put(key, {Buffer(key)});
  const Result<> removed = one.remove(key);
  return (written ? removed : written).and_then([&] { return probe_part(store, part % parts.size()); });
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
  if (trying_store_since_)
    health_.store_error = fmt::format("it takes over {:g} s to write a small file", to_seconds(kProbeTime));
  while (trying_etcd_) co_await tried_.until(Instant::max());
  caller.reply(Result<ServiceHealth>(health_));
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
  const Result<> written = co_await node_.in_store(Lane::kControl, write_and_remove, part_);
  health_.store_error = written ? "" : written.error().message;
  if (written) ++part_;
  trying_store_since_.reset();
  tried_.notify();
}

}  // namespace tp
