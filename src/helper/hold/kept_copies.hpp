// A shard can be lost between a pack's write and its step's manifest. So on shards a pack's writer leaves its
// records on its disk until the step is published, and can pack them again. They count as stored: nobody is
// told of them, and they are given up for a drain or when the room is needed.
#pragma once

#include "helper/hold/holdings.hpp"
#include "helper/hold/shard_watch.hpp"

namespace tp {

class KeptCopies {
 public:
  using Repack = std::function<void(const StepName&, std::span<const HeldRef>)>;

  KeptCopies(Node& node, Journal& journal, Holdings& holdings, ShardWatch& shards, Repack repack)
      : node_(node), journal_(journal), holdings_(holdings), shards_(shards), repack_(std::move(repack)) {}

  // Takes over the entries of records that are about to be dropped.
  void keep(const StepName& step, const std::string& pack, std::span<const HeldRef> records);
  [[nodiscard]] bool has(const StepName& step) const { return steps_.contains(step); }
  void release(const StepName& step);
  void release_all();

  // Begins to hold the records of these packs again, and to pack them.
  void bring_back(const StepName& step, const std::vector<std::string>& packs);
  [[nodiscard]] bool is_bringing_back(const StepName& step) const { return returning_.contains(step); }
  Task<> until_back(StepName step);

 private:
  using Entries = std::vector<Journal::EntryId>;

  Task<> hold_again(StepName step, Entries entries);
  Task<> watch();
  Task<> release_published(RunId run);

  Node& node_;
  Journal& journal_;
  Holdings& holdings_;
  ShardWatch& shards_;
  Repack repack_;
  std::map<StepName, std::map<std::string, Entries>> steps_;  // By pack.
  size_t count_ = 0;                                          // Of entries.
  std::multiset<StepName> returning_;
  Signal returned_{node_.loop};
  bool is_watching_ = false;
  Scope scope_;
};

}  // namespace tp
