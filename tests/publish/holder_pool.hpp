// Depots that copy to each other, with records and stripes laid out by hand, on the simulation's clock.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "publish/holder.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {

class HolderPool {
 public:
  static constexpr Duration kLease = 5s;

  // One helper for each letter, which names its failure domain.
  explicit HolderPool(std::string_view domains, uint64_t seed = 1) : world{seed} {
    spdlog::set_level(spdlog::level::err);
    for (const char domain : domains) join(domain);
  }
  HolderPool(const HolderPool&) = delete;
  HolderPool& operator=(const HolderPool&) = delete;
  ~HolderPool() { world.scheduler.stop(); }

  size_t join(char domain, uint64_t disk_bytes = 1024 * kMiB) {
    Holder& holder = holders.emplace_back(world, holders.size(), disk_bytes, std::string(1, domain));
    holder.node.directory.apply({.reset = true, .revision = revision_, .changes = changes_});
    enter(holder.node.self, HelperState::kActive, disk_bytes);
    return holders.size() - 1;
  }

  // In the same folder. Gives its new number.
  size_t restart(size_t number, uint64_t disk_bytes = 1024 * kMiB) {
    const Holder& old = holders[number];
    holders[number].network.close_all();
    holders[number].process.kill();
    Holder& holder = holders.emplace_back(world, holders.size(), disk_bytes, old.node.self.domain, &old);
    holder.node.directory.apply({.reset = true, .revision = revision_, .changes = changes_});
    enter(holder.node.self, HelperState::kActive, disk_bytes, {incarnation(number)});
    return holders.size() - 1;
  }

  void wait(Duration time) { world.scheduler.run_for(time); }
  [[nodiscard]] Incarnation incarnation(size_t number) const { return holders[number].node.self.incarnation; }

  [[nodiscard]] std::vector<size_t> running() const {
    std::vector<size_t> numbers;
    for (size_t number = 0; number < holders.size(); ++number) {
      if (holders[number].process.alive()) numbers.push_back(number);
    }
    return numbers;
  }

  [[nodiscard]] size_t records() const { return records_.size(); }
  // Of all helpers, also those that have gone.
  [[nodiscard]] uint64_t count(std::string_view event) const {
    uint64_t total = 0;
    for (const Holder& holder : holders) total += holder.node.counted(event);
    return total;
  }

  // Two copies. It gives the block's slot.
  Slot save(size_t packer, size_t backup, size_t bytes = 1000) { return save_on({packer, backup}, bytes); }

  // The first packs.
  Slot save_on(const std::vector<size_t>& numbers, size_t bytes = 1000) {
    const Record& record = new_record(bytes);
    for (const size_t number : numbers) hold(number, record, numbers);
    return record.header.slot;
  }

  void set_failures(uint32_t failures) {
    announce({{std::string(keys::kFailures),
               serialize(FailuresEntry{{.changes = ++settings_, .failures = failures}})}});
  }

  // One copy, whose sender says no more.
  Slot save_stray(size_t number) {
    const Record& record = new_record(1000);
    holders[number].depot.hold({record}, [](const Result<>& synced) { EXPECT_TRUE(synced); });
    return record.header.slot;
  }

  // A stripe with a new block on each of `members`. It gives the first one's slot.
  Slot save_stripe(const std::vector<size_t>& members, size_t parity_holder, size_t bytes = 1000) {
    return save_stripe_on(members, {parity_holder}, bytes);
  }

  Slot save_stripe_on(const std::vector<size_t>& members, const std::vector<size_t>& of_parity,
                      size_t bytes = 1000, bool tells_fellows = true) {
    Stripe stripe{step.run};
    Parities parities(bytes, of_parity.size());
    std::vector<RecordKey> keys;
    for (const size_t number : members) {
      const Record& record = new_record(bytes);
      std::vector<size_t> all = of_parity;
      all.insert(all.begin(), number);
      hold(number, record, all, of_parity.size());
      parities.add(keys.size(), record.body);
      keys.push_back(key(record.header.slot));
      stripe.members.push_back(
          {record.header, static_cast<uint64_t>(incarnation(number)), disk_of(holders[number].node.self.id)});
    }
    for (const size_t number : of_parity) {
      stripe.parity = parities.row(stripe.row);
      holders[number].depot.hold(
          stripe, [](const Result<>& synced) { EXPECT_TRUE(synced); }, {}, Depot::Room::kWithinLimit,
          senders[incarnation(number)]);
      wait(20ms);
      if (tells_fellows) holders[number].depot.placed(step, keys, incarnations(of_parity), of_parity.size());
      ++stripe.row;
    }
    return stripe.members.front().header.slot;
  }

  // As an assembler would ask. With no slots, for what the helper packs.
  void flush(size_t number, std::vector<Slot> slots = {}) {
    Node& node = holders[number].node;
    node.rpc.call(node.peers.link(node.self.address), Flush{step, std::move(slots), node.self.id}, {},
                  [](const Result<Flush::Reply>& /*answer*/) {});
  }

  // Its process ends and its disk is gone. Its lease runs on.
  void destroy(size_t number) {
    holders[number].network.close_all();
    holders[number].process.kill();
    world.scheduler.after(kLease, [this, number] { end_lease(number); });
  }

  // The same, but no link closes and no packet is answered.
  void cut_power(size_t number) {
    holders[number].site.powered = false;
    destroy(number);
  }

  [[nodiscard]] const Record& record(Slot slot) const { return records_[slot]; }
  [[nodiscard]] RecordKey key(Slot slot) const { return version_of(records_[slot].header).key; }

  void end_lease(size_t number) { announce({{keys::alive(incarnation(number)), {}}}); }

  void begin_drain(size_t number) {
    Holder& holder = holders[number];
    if (holder.node.draining()) return;
    holder.node.begin_draining();
    enter(holder.node.self, HelperState::kDraining);
    holder.depot.drain();
    holder.intake.close();
  }

  // True if it has left in that time.
  bool drain(size_t number, Duration time = 60s) {
    Holder& holder = holders[number];
    begin_drain(number);
    for (; time > 0s && holder.depot.drain_obstacle() != nullptr; time -= 20ms) wait(20ms);
    if (holder.depot.drain_obstacle() != nullptr) return false;
    wait(5ms);  // For its word to etcd.
    announce({{keys::helper(holder.node.self.id), {}}});
    destroy(number);
    return true;
  }

  void enter(const Identity& helper, HelperState state, uint64_t disk_bytes = 0, const Holders& former = {}) {
    HelperEntry entry{
        .identity = helper, .state = state, .wire_version = kWireVersion, .staging_bytes = disk_bytes};
    entry.former = former;
    announce({{keys::helper(helper.id), serialize(entry)}, {keys::alive(helper.incarnation), helper.id}});
  }

  // The domains of the running helpers that have the block on their disks.
  std::string domains_with(Slot slot) {
    std::string domains;
    for (const size_t number : running()) {
      for (const auto& [id, entry] : holders[number].disk.image()) {
        if (entry.state != sim::Disk::Entry::State::kSynced || is_stripe(entry.bytes.span())) continue;
        if (decode_record_head(entry.bytes.span())->header.slot == slot)
          domains += holders[number].node.self.domain;
      }
    }
    std::ranges::sort(domains);
    return domains;
  }

  // The slots that no pack has.
  std::vector<Slot> unstored() {
    std::set<RecordVersion> all;
    for (const Record& record : records_) all.insert(version_of(record.header));
    const PackedBodies found = find_packed(world.files, step, all, {""}).value();
    std::vector<Slot> slots;
    for (const RecordVersion& version : all) {
      if (!found.contains(version)) slots.push_back(version.key.slot);
    }
    return slots;
  }

  // Mends the store, has everything written, and rebuilds there as an assembler would.
  std::vector<Slot> lost() {
    outage.clear();
    for (int round = 0; round < 20 && !unstored().empty(); ++round) {
      for (const size_t number : running()) flush(number, unstored());
      wait(2s);
      std::set<RecordKey> missing;
      for (const Slot slot : unstored()) missing.insert(version_of(records_[slot].header).key);
      const std::vector<StoreEntry> files = world.files.list(layout::step_folder(step.run, 0)).value();
      for (const StoreEntry& file : files) {
        if (!file.is_file_ending(layout::kStripeSuffix)) continue;
        EXPECT_TRUE(rebuild_in_store(world.files, step, file.name, missing, file.name + ".pack"));
      }
    }
    return unstored();
  }

  // Each call fails, some of them slowly.
  void break_store() { outage.push_back(world.files.down.impose()); }
  // No call ends.
  void hang_store() { outage.push_back(world.files.hung.impose()); }

  Surroundings world;
  StepName step{{"sim", "0"}, 0};  // Of new blocks, and of those that are flushed or looked for in the store.
  std::deque<Holder> holders;
  std::list<sim::Undo> outage;
  std::map<Incarnation, LinkId> senders;  // On which each helper's stripes are said to come.

 private:
  const Record& new_record(size_t bytes) {
    const auto slot = static_cast<Slot>(records_.size());
    std::string text(bytes, 'x');
    text.replace(0, std::to_string(slot).size(), std::to_string(slot));
    Record record{step.run,
                  {.step = step.step,
                   .slot = slot,
                   .digest = digest_of(bytes_of(text)),
                   .box = {{}, {1, 1, bytes / 4}}}};
    record.header.stats.nan_count = record.header.box.cells();
    const Buffer body(std::move(text));
    for (const Chunk& chunk : chunks_of(record.header.box, Dtype::kFloat32)) {
      const Buffer& part = record.body.emplace_back(body.slice(total_size(record.body), chunk.size));
      record.header.chunks.push_back({static_cast<uint32_t>(part.size()), checksum(part.span())});
    }
    return records_.emplace_back(std::move(record));
  }

  [[nodiscard]] Holders incarnations(const std::vector<size_t>& numbers) const {
    Holders all;
    for (const size_t number : numbers) all.push_back(incarnation(number));
    return all;
  }

  void hold(size_t number, const Record& record, const std::vector<size_t>& all, size_t parities = 0) {
    holders[number].depot.hold({record}, [](const Result<>& synced) { EXPECT_TRUE(synced); });
    wait(20ms);
    holders[number].depot.placed(step, {version_of(record.header).key}, incarnations(all), parities,
                                 senders[incarnation(number)]);
  }

  void announce(const std::vector<KvChange>& changes) {
    ++revision_;
    KvUpdate update{.revision = revision_, .changes = changes};
    for (KvChange& change : update.changes) change.created = change.modified = revision_;
    changes_.insert(changes_.end(), update.changes.begin(), update.changes.end());
    for (const size_t number : running()) holders[number].node.directory.apply(update);
  }

  std::deque<Record> records_;  // By slot.
  uint32_t settings_ = 0;
  Revision revision_ = 0;
  std::vector<KvChange> changes_;
};

}  // namespace tp::testing
