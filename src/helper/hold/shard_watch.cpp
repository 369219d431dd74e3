#include "helper/hold/shard_watch.hpp"

namespace tp {

Task<Result<>> ShardWatch::learn_table() {
  if (routes_.has_table()) co_return Result<>();
  const Result<std::vector<ShardInfo>> table = co_await node_.in_store(Lane::kBulk, known_shards);
  if (!table) co_return fail(table.error());
  if (!routes_.has_table()) routes_.adopt(*table);
  co_return Result<>();
}

void ShardWatch::probe(bool all) {
  for (const ShardId shard : routes_.begin_probes(all, node_.loop.now())) scope_.spawn(ask(shard));
}

void ShardWatch::doubt(std::optional<ShardId> shard) {
  if (shard && routes_.knows(*shard)) routes_.note_late(*shard, node_.loop.now());
}

std::string ShardWatch::name_on_a_shard(const std::string& name, uint64_t bytes) const {
  const std::optional<ShardId> shard =
      routes_.is_sharded() ? routes_.choose(bytes, {}, node_.loop.now(), node_.loop.random()) : std::nullopt;
  return shard ? name_on_shard(name, *shard) : name;
}

Task<> ShardWatch::ask(ShardId shard) {
  Result<ShardProbe> answer;
  if (shard == kCatalog) {
    const Result<std::vector<ShardInfo>> table = co_await node_.in_store(Lane::kBulk, read_shards);
    if (table) routes_.adopt(*table);
    if (!table) answer = fail(table.error());
  } else {
    answer = co_await node_.in_store(Lane::kBulk, probe_shard, shard);
  }
  routes_.note_probe(shard, answer, node_.loop.now());
}

bool ShardWatch::is_ill(Needs needs) const {
  const Instant now = node_.loop.now();
  return routes_.is_silent(kCatalog, now) ||
         (needs == Needs::kEveryShard && !routes_.silent_shards(now).empty());
}

}  // namespace tp
