// Gets one pack into the store. A write that is late or fails is made again under a new name, on another
// shard if there is one. In a folder or one bucket the new file may get another disk or gateway. The first to
// succeed counts, and what the others leave is garbage only once the step's manifest says so.
#pragma once

#include "helper/hold/late_files.hpp"
#include "helper/hold/pack_file.hpp"
#include "helper/hold/shard_watch.hpp"

namespace tp {

class PackWriter {
 public:
  PackWriter(Node& node, ShardWatch& shards, LateFiles& late_files)
      : node_(node), shards_(shards), late_files_(late_files) {}

  struct Order {
    StepName step;
    std::vector<Record> records;
    uint64_t leaves_free = 0;    // As in Store::put_leaving().
    bool room_is_short = false;  // Then two writes could both fail where one fits.
    PackStart start;             // What comes before those records.
  };
  // kCorrupt, with nothing written, if a record no longer has the checksums that it was staged with.
  Task<Result<PackWord>> write(Order order);
  // For a pack that is to begin with so many bytes ahead of its order. Nothing if no shard takes it.
  std::optional<PackPlace> reserve_place(uint64_t bytes);

 private:
  struct Race;
  using RaceRef = std::shared_ptr<Race>;

  Task<Result<PackWord>> race(RaceRef race);
  [[nodiscard]] std::optional<ShardId> next_shard(const Race& race);
  PackPlace new_place(ShardId shard);
  void start(const RaceRef& race, ShardId shard);
  Task<> look_after(StepName step, ShardId shard);
  Task<> attempt(RaceRef race, size_t index);

  Node& node_;
  ShardWatch& shards_;
  LateFiles& late_files_;
  HedgeBudget budget_;
  Instant table_expires_ = Instant::min();
  uint64_t last_name_ = 0;
  Scope scope_;
};

}  // namespace tp
