// A copy of a shard has its marker. A helper that had one would publish steps whose files no reader finds. So
// a helper's first proof (helper/core/store_proof.hpp) also leaves its file on each shard. It must be able to
// join while a shard is away, so one that fails or is late proves nothing, either way.
#pragma once

#include "common/async/semaphore.hpp"
#include "common/store/shards.hpp"
#include "helper/core/store_gate.hpp"

namespace tp {

class ShardProof {
 public:
  using Ids = std::vector<ShardId>;

  ShardProof(Loop& loop, HeldWorkers& workers) : loop_(loop), workers_(workers) {}

  // Those beside the catalog that take files. It does not block.
  [[nodiscard]] Ids shards() const;
  // The shards that have taken an empty file of this name.
  Task<Ids> leave(Ids shards, std::string key);
  // The shards that answer, and lack it.
  Task<Ids> find_lacking(Ids shards, std::string key);
  // Nothing waits for that.
  void remove(const Ids& shards, const std::string& key);

 private:
  using Call = Result<bool> (*)(Store& store, ShardId shard, const std::string& key);
  using Outcomes = Inbox<std::pair<ShardId, bool>>;

  // The shards for which it gives true in time.
  Task<Ids> ask_each(Ids shards, std::string key, Call call);
  Task<> ask(ShardId shard, std::string key, Call call, Instant begin_by, Outcomes outcomes);

  Loop& loop_;
  HeldWorkers& workers_;
  std::map<ShardId, Semaphore> turns_;  // A shard that hangs keeps only one thread.
  Scope scope_;
};

}  // namespace tp
