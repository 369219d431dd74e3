// A copy of a shard has its marker, and may be put or mounted at its location, for all helpers or for one.
// Packs that went there would be missing from the real shard. So a shard has a rising count too, as the
// catalog has (store_counter.hpp), and counts as away while that is too low. One helper raises it for the
// whole pool and notes it in the catalog, so its cost does not grow with the pool, and it serves new helpers
// too. In a folder, each helper also keeps to the stamp that it first saw, which tells even a fresh copy.
//
//   .pools/shard-counts/ERA-COUNT   on a shard: empty. The last two stay
//   .pools/shard-counts/ERA         in the catalog: {shard: count}
//
// ERA stands for the pool and its take-overs, so each take-over begins anew. These calls block.
#pragma once

#include <map>
#include <mutex>

#include "common/pool/pool_file.hpp"
#include "common/store/shard_set.hpp"
#include "helper/setup/file_stamp.hpp"

namespace tp {

class ShardCounts {
 public:
  // From then on, no shard shows its marker to `shards` unless it passes. Call it before they are shared.
  ShardCounts(std::filesystem::path folder, PoolFile pool, ShardSet& shards);

  // Only one thread may make these three calls.
  //
  // Reads the catalog's note, and writes the stamps to the helper's folder.
  Result<> learn();
  // Raises the count of each shard that passes. One that is late is left to a later call.
  Result<> raise();
  // True if a shard has failed to pass since the last such call.
  bool take_refusal() { return has_refused_.exchange(false); }

 private:
  using Counts = std::map<ShardId, uint64_t>;
  struct Stamps {
    static constexpr const char* kFile = "shard-stamps";
    std::string era;
    std::map<ShardId, FileStamp> of_shards;
    MSGPACK_DEFINE(era, of_shards)
  };

  // The counts that the shard has, if it passes.
  Result<std::set<uint64_t>> check(ShardId id, Store& shard);
  Result<uint64_t> raise_on(ShardId id, const std::string& era);
  std::string era();

  const std::filesystem::path folder_;
  const PoolFile pool_;
  ShardSet& shards_;
  std::mutex mutex_;
  Stamps stamps_;
  Counts counts_;  // Of that era.
  std::atomic<bool> has_refused_ = false;
  // With its era. A shard that hangs keeps only one thread.
  std::map<ShardId, std::pair<std::string, std::future<Result<uint64_t>>>> raising_;
};

}  // namespace tp
