#include "helper/core/shard_check.hpp"

#include "common/store/ballast.hpp"
#include "common/store/shard_set.hpp"
#include "helper/hold/pack_rules.hpp"
#include "helper/node/shard_log.hpp"

namespace tp {
namespace {

std::shared_ptr<const ShardView> view_of_shards(Store& store) {
  const auto* const set = dynamic_cast<const ShardSet*>(store.shards().value_or(nullptr));
  return set != nullptr ? set->view() : nullptr;
}

// A bare mount point or a copy takes writes too, which only the marker shows. And a shard that has no room
// for a pack still has some for a small file.
Result<> try_one_shard(Store& store, ShardId shard) {
  const std::shared_ptr<const ShardView> view = view_of_shards(store);
  if (!view || shard >= view->links.size()) return {};
  return probe_shard(store, shard).and_then([&](const ShardProbe& probe) {
    return try_a_write(*view->links[shard], probe.is_sealed ? 0 : kMostPackBytes);
  });
}

}  // namespace

std::string too_slow_for_a_probe() {
  return fmt::format("it takes over {:g} s to write a small file", to_seconds(kProbeTime));
}

Result<> try_a_write(Store& part, uint64_t leaves_free) {
  // Always the same, so that the next try removes what an outage has left.
  const std::string key = kRoomProbe;
  const Result<> written = part.put_leaving(key, {Buffer(key)}, leaves_free);
  const Result<> removed = part.remove(key);
  return written ? removed : written;
}

std::vector<ShardHealth> shards_to_check(Store& store) {
  std::vector<ShardHealth> shards;
  if (const std::shared_ptr<const ShardView> view = view_of_shards(store)) {
    for (const ShardId shard : view->with_files()) shards.push_back({shard, view->links[shard]->location()});
  }
  return shards;
}

Task<std::vector<ShardHealth>> ShardCheck::check(std::vector<ShardHealth> shards) {
  for (const ShardHealth& shard : shards) {
    if (!std::exchange(known_[shard.shard].is_due, true)) scope_.spawn(try_shard(shard.shard));
  }
  // A try may have to wait for its turn.
  const Instant deadline = node_.loop.now() + kProbeTime * 3 / 2;
  const auto is_awaited = [this](const auto& item) { return item.second.is_due && !is_overdue(item.second); };
  while (node_.loop.now() < deadline && std::ranges::any_of(known_, is_awaited))
    co_await tried_.until(node_.loop.now() + kProbeTime / 16);
  for (ShardHealth& shard : shards) {
    const Known& known = known_[shard.shard];
    shard.trouble =
        is_overdue(known) ? Trouble{WaitCause::kStoreSlow, too_slow_for_a_probe()} : known.trouble;
  }
  co_return shards;
}

bool ShardCheck::is_overdue(const Known& shard) const {
  return shard.tried_since && node_.loop.now() - *shard.tried_since >= kProbeTime;
}

Task<> ShardCheck::try_shard(ShardId shard) {
  const Semaphore::Permit permit = co_await turns_.take();
  Known& known = known_.at(shard);
  known.tried_since = node_.loop.now();
  const Result<> written = co_await node_.in_store(Lane::kControl, try_one_shard, shard);
  known = {.trouble = written ? Trouble() : store_trouble(written.error())};
  tried_.notify();
}

}  // namespace tp
