// What has happened in a run of the simulation, as seen from outside the helpers. The checks share it.
#pragma once

#include "cluster.hpp"
#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/format/manifest.hpp"
#include "common/protocol/tuning.hpp"
#include "helper/node/entries.hpp"

namespace tp::sim {

// Bytes that some rank has offered as a block.
struct Version {
  BlockName block;
  Digest digest;
  Box box;
  Buffer values;
  uint32_t variant = 0;
  Label label = 0;
  std::vector<Label> earlier;  // The parts that it names, if it is an ending.
  std::set<std::string> senders;
  std::set<std::string> synced_on;    // At any time.
  bool predates_the_setting = false;  // It was in the store before the pool had to bear two failures.
  bool is_undecodable = false;
  int sends_in_progress = 0;
  bool in_doubt = false;  // A send ended IN_DOUBT, or its rank died.
  bool saved = false;
  bool doomed = false;          // A double fault may have destroyed every copy.
  std::set<std::string> packs;  // Durable ones that hold it.
};

struct RunFacts {
  Declaration declaration;
  std::optional<StepIndex> badly_tiled;
  RunEntry entry;  // Only its id and its newest epoch, which helpers and etcd may not know yet.
  StepIndex durable_steps = 0;
};

// A simulation never uses a name twice, and plans its runs before they have uids.
struct ByName {
  static auto key(const RunId& run) { return std::tie(run.name, run.run); }
  static auto key(const BlockName& block) {
    return std::tie(block.run.name, block.run.run, block.step, block.slot);
  }
  static auto key(const std::pair<BlockName, Digest>& version) {
    return std::tuple_cat(key(version.first), std::tie(version.second));
  }
  template <class T>
  bool operator()(const T& one, const T& other) const {
    return key(one) < key(other);
  }
};

class History {
 public:
  explicit History(World& world) : world(world), scheduler(world.scheduler) {}

  Version& version(const BlockName& block, const Digest& digest) {
    const auto [place, is_new] = labels_.try_emplace({block, digest}, versions.size());
    if (is_new) versions.push_back({.block = block, .digest = digest, .label = place->second});
    return versions[place->second];
  }
  // With its uid, once a pointer has given the name to one.
  [[nodiscard]] const RunId& whole_id(const RunId& run) const { return runs.at(run).entry.declaration.id; }
  void note_if_pointer(const std::string& key, const Buffer& bytes) {
    for (auto& [name, run] : runs) {
      if (key != layout::pointer(name, 0)) continue;
      const RunUid uid = std::get<0>(unwrap<std::tuple<RunUid>>(FileKind::kPointer, bytes.span()).value());
      scheduler.require(run.entry.ledger.number == 0, "name_has_one_run", "{} gets another uid",
                        to_string(name));
      run.entry.declaration.id = {name.name, name.run, uid};
    }
  }
  [[nodiscard]] std::optional<Digest> decision(const BlockName& block) const {
    const auto found = decided.find(block);
    return found == decided.end() ? std::nullopt : std::optional(found->second);
  }
  [[nodiscard]] bool is_published(const BlockName& block) const {
    return block.step < runs.at(block.run).durable_steps;
  }
  [[nodiscard]] bool is_earlier_part(const BlockName& block) const {
    return runs.at(block.run).declaration.writers > 0 && !is_ending(block.slot);
  }
  [[nodiscard]] bool was_staged(const Version& version) const {
    return version.synced_on.size() > (version.predates_the_setting ? 1 : failures);
  }
  // It, or a part that it names.
  [[nodiscard]] bool is_doomed(const Version& version) const {
    return version.doomed ||
           std::ranges::any_of(version.earlier, [&](Label part) { return versions[part].doomed; });
  }

  World& world;
  Scheduler& scheduler;
  // That the pool must bear now. After a change of its setting, that follows what its helpers report.
  uint32_t failures = 1;
  Cluster* cluster = nullptr;
  uint64_t least_striped_bytes = kLeastStripedBytes;  // For shared uplinks.
  std::optional<uint64_t> memory_for_stripes;         // Likewise, in place of their own rule.
  std::map<RunId, RunFacts, ByName> runs;
  std::deque<Version> versions;  // By label.
  // Synced by a quorum under one ballot, or carried into an epoch that is decided.
  std::map<BlockName, Digest, ByName> decided;

 private:
  std::map<std::pair<BlockName, Digest>, Label, ByName> labels_;
};

inline std::string to_text(const BlockName& block) {
  return fmt::format("{} step {} slot {}", to_string(block.run), block.step, block.slot);
}

}  // namespace tp::sim
