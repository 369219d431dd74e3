// Tries a write to every shard when an operator asks. They are tried side by side, so that one which hangs
// neither hides another nor waits long for its own turn.
#pragma once

#include "common/async/semaphore.hpp"
#include "common/protocol/admin.hpp"
#include "common/store/shards.hpp"
#include "helper/node/node.hpp"

namespace tp {

// That a store or a shard has for writing a small file.
constexpr Duration kProbeTime = 2s;
std::string too_slow_for_a_probe();

// Leaves nothing behind. `leaves_free` is as in Store::put_leaving().
Result<> try_a_write(Store& part, uint64_t leaves_free = 0);
// Those that may have files. Empty for a folder or a single bucket. It takes no request.
std::vector<ShardHealth> shards_to_check(Store& store);

class ShardCheck {
 public:
  explicit ShardCheck(Node& node) : node_(node) {}

  // It answers within a few seconds. A shard that has not had its turn by then stands as it last did.
  Task<std::vector<ShardHealth>> check(std::vector<ShardHealth> shards);

 private:
  struct Known {
    bool is_due = false;
    std::optional<Instant> tried_since;
    Trouble trouble;
  };

  Task<> try_shard(ShardId shard);
  [[nodiscard]] bool is_overdue(const Known& shard) const;

  Node& node_;
  std::map<ShardId, Known> known_;
  Semaphore turns_{node_.loop, 6};  // Shards that hang must leave threads to the helper's own work.
  Signal tried_{node_.loop};
  Scope scope_;
};

}  // namespace tp
