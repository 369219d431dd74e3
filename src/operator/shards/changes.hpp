// Shards come and go under running jobs. Each call takes a sharded store's location, and blocks. It may be
// interrupted at any point, and finishes its work when it is made again.
#pragma once

#include <functional>

#include "common/store/shard_table.hpp"

namespace tp::shards {

struct ShardReport {
  ShardInfo info;
  std::string location;
  std::optional<Result<ShardProbe>> probe;  // Only of one that has files.
  double answer_s = 0;
};
struct StoreReport {
  std::string catalog;
  std::vector<ShardReport> shards;
};
// Asks all shards at once, and waits for none that is silent. A folder or one bucket is its only shard.
Result<StoreReport> survey(const std::string& store);

// Returns its id. It must have no files.
Result<ShardId> add(const std::string& store, const std::string& location);

// Gives the shard's files up. Unless `is_forced`, it refuses one that answers, since retire() loses nothing.
Result<> forget(const std::string& store, ShardId shard, bool is_forced);

struct Moved {
  uint64_t files = 0;
  uint64_t bytes = 0;
};
// Returns once nothing needs the shard. Its files stay on it. `progress` is called by one thread at a time.
Result<Moved> retire(const std::string& store, ShardId shard,
                     const std::function<void(const Moved&)>& progress);

}  // namespace tp::shards
