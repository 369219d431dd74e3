// Applies the rule of helper/hold/room_rule.hpp to a helper's packs, and spares the store its requests while
// the run's ledger shows that the run moves.
#pragma once

#include "helper/hold/ballast_grower.hpp"
#include "helper/hold/holdings.hpp"
#include "helper/hold/shard_watch.hpp"
#include "helper/node/user_meter.hpp"

namespace tp {

class StoreRoom {
 public:
  StoreRoom(Node& node, const Holdings& holdings, ShardWatch& shards, UserMeter& users,
            std::function<bool()> is_packing);

  // After a write that failed, or for records from an earlier life: a backlog may meet a store with little
  // room.
  void note_backlog();
  void note_no_space();
  // A piece of a next step did not fit on this helper's disk. If the store shares that, the ballast has the
  // room, and gives it up for the sender's next attempt.
  void make_way_for(uint64_t bytes);
  // Call it before writing a pack of this step. False while ballast is being written for it, and kNoSpace if
  // it must wait for room.
  Task<Result<bool>> make_for(StepName step, uint64_t bytes, bool has_lacked_room);
  // What a pack of the run must leave to other users. An owner of whom nothing is known yet leaves the most.
  [[nodiscard]] uint64_t leaves_free(const RunId& run) const {
    return users_.allowances().leaves_free(node_.directory.owner_of(run)).value_or(UINT64_MAX);
  }
  // The store may be short of room.
  [[nodiscard]] bool is_wary() const { return node_.loop.now() < wary_until_; }
  [[nodiscard]] bool has_lately_lacked_room() const;
  // Packs of later steps have waited for this one.
  [[nodiscard]] bool is_late(const StepName& step) const {
    const auto gap = gaps_.find(step.run);
    return gap != gaps_.end() && gap->second == step.step;
  }

 private:
  Task<std::optional<StoreSpace>> space();
  Task<> await_allowance(RunId run);
  Task<bool> is_moving(StepName step);
  Task<bool> room_is_scarce();
  Task<bool> has_a_late_step();
  Task<> make_way(uint64_t bytes);
  void watch_ballast();
  Task<> drop_unneeded_ballast();

  Node& node_;
  const Holdings& holdings_;
  ShardWatch& shards_;
  UserMeter& users_;
  BallastGrower grower_;
  std::map<RunId, StepIndex> gaps_;    // The step for which each run last had packs of later ones held here.
  std::map<RunId, uint64_t> ballast_;  // What each run that does not move last relied on.
  Instant wary_until_;
  Instant lacked_room_ = Instant::min();
  Instant ample_until_;
  bool was_full_ = false;  // And the ballast for control files has not been seen whole since.
  bool uses_ballast_ = false;
  bool is_making_way_ = false;
  Scope scope_;
};

}  // namespace tp
