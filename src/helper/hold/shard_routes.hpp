// With many shards, some shard is always slow, full or silent. This is what one helper knows of them: which
// gets its next pack, when a write is late, and whether a second may then begin. No I/O.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "common/env/loop.hpp"
#include "common/store/shards.hpp"
#include "helper/hold/pack_queue.hpp"

namespace tp {

// A request that is unanswered for so long is taken to be of a shard that is ill, unless the others are busy.
constexpr Duration kShardPatience = 500ms;

class ShardRoutes {
 public:
  void adopt(const std::vector<ShardInfo>& table);
  [[nodiscard]] bool has_table() const { return !shards_.empty(); }
  // False for a folder or a single bucket.
  [[nodiscard]] bool is_sharded() const;
  [[nodiscard]] bool has_catalog(ShardId shard) const { return shards_.at(shard).info.has_catalog; }
  [[nodiscard]] bool knows(ShardId shard) const { return shards_.contains(shard); }

  // Of the active shards that are not `tried`, one of those that would be done soonest. They take
  // turns, and emptier ones get more. Those that rest serve only for want of others.
  [[nodiscard]] std::optional<ShardId> choose(uint64_t bytes, const std::set<ShardId>& tried, Instant now,
                                              uint64_t random) const;
  // It goes by the other shards, so that a slow one never sets its own standard.
  [[nodiscard]] Duration late_after(ShardId shard, uint64_t bytes, Instant now) const;
  // Whether it leaves a probe unanswered for so long that a write to it need not be awaited.
  [[nodiscard]] bool has_stopped(ShardId shard, Instant now) const;
  // How long a holder's writes may go without an end before another holder could do better. Zero unless a
  // shard has lately answered a probe, since this helper's own way to the store may be what fails.
  [[nodiscard]] Duration hung_after(uint64_t bytes, Instant now) const;

  void note_chosen(ShardId shard, uint64_t bytes);
  // A write to it has taken a while, so the next probes are to include it.
  void note_awaited(ShardId shard) { shards_.at(shard).is_awaited = true; }
  void note_begun(ShardId shard, uint64_t bytes);
  void note_late(ShardId shard, Instant now);
  enum class End : uint8_t {
    kWritten,
    kFailed,
    kOvertaken,  // It was given up for a later write.
    kNeedless,   // It was given up for an earlier one, or failed through no fault of the shard.
  };
  void note_ended(ShardId shard, uint64_t bytes, Duration took, End end, Instant now);

  // Probes are small requests, which show whether a shard answers at all. kCatalog stands for a read of the
  // table. This gives the shards that are in doubt, or else `all`, but for those that have been asked lately.
  std::vector<ShardId> begin_probes(bool all, Instant now);
  void note_probe(ShardId shard, const Result<ShardProbe>& probe, Instant now);
  [[nodiscard]] bool is_silent(ShardId shard, Instant now) const;
  // Of the shards that may have files.
  [[nodiscard]] std::set<ShardId> silent_shards(Instant now) const;

 private:
  struct Probes {
    std::optional<Instant> asked;  // Of one that is under way.
    std::optional<Instant> ended;
    bool has_failed = false;
    Duration took{0};
  };
  struct Known {
    ShardInfo info;
    Probes probes;
    bool is_in_doubt = false;  // Since a write was late or failed, nothing has shown that it answers.
    bool refuses = false;      // Its last write failed.
    std::optional<StoreSpace> space;
    uint64_t load = 0;  // The weight of this helper's writes that it has not answered.
    double pace = 0;    // Seconds for each byte of weight, in its last write.
    Instant paced = Instant::min();
    Duration rest{0};  // Until a write is on time, it gets one at a time.
    Instant rests_until;
    bool is_awaited = false;
  };
  struct Sample {
    ShardId shard = 0;
    double pace = 0;
  };

  [[nodiscard]] std::optional<double> usual_pace(std::optional<ShardId> besides) const;
  [[nodiscard]] std::vector<const Known*> best_tier(const std::set<ShardId>& tried, Instant now) const;
  [[nodiscard]] Duration usual_probe(std::optional<ShardId> besides, Instant now) const;
  [[nodiscard]] Duration patience_with(ShardId shard, Instant now) const;
  static void rest(Known& shard, Instant now);

  std::map<ShardId, Known> shards_;
  FairTurns<ShardId> turns_;
  Probes catalog_;
  std::deque<Sample> samples_;  // Of the last writes that succeeded.
};

// If the whole store is slow, a second write only adds to its load. So each takes a token, which comes back
// only if that write wins. Writes that have lost keep a thread and their pack's memory, so they are limited
// too.
class HedgeBudget {
 public:
  static constexpr double kHangsAt = 8;  // Times as long as a write may take.

  // `overdue` is how many times as long as allowed the write has taken. One that hangs needs no token.
  [[nodiscard]] bool allows(uint64_t bytes, double overdue) const;
  void note_hedge(uint64_t bytes);
  void note_pack(bool hedge_has_won);
  // For each hedge, once its pack has one write fewer under way.
  void note_surplus_ended(uint64_t bytes);

 private:
  static constexpr double kMostTokens = 3;

  double tokens_ = 1;  // A new helper cannot yet tell a slow shard from a slow store.
  size_t surplus_writes_ = 0;
  uint64_t surplus_bytes_ = 0;
};

}  // namespace tp
