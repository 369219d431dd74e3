// A stripe of three records on four depots, on the simulation's clock, network and store.
#include <gmock/gmock.h>

#include "publish/holder.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;

class Striping : public ::testing::Test {
 protected:
  void TearDown() override { world.scheduler.stop(); }

  void start(uint64_t parity_disk_bytes = 1024 * kMiB) {
    KvUpdate update{.reset = true, .revision = 1};
    for (uint64_t number = 0; number < 4; ++number) {
      const Identity& one =
          holders.emplace_back(world, number, number == 3 ? parity_disk_bytes : 1024 * kMiB).node.self;
      update.changes.push_back(
          {keys::helper(one.id), serialize(HelperEntry{.identity = one, .wire_version = kWireVersion})});
      update.changes.push_back({keys::alive(one.incarnation), one.id});
    }
    for (Holder& holder : holders) holder.node.directory.apply(update);
  }

  Holder& parity_holder() { return holders.back(); }

  void hold(Holder& holder, const Record& record) {
    holder.depot.hold({record}, [](const Result<>& synced) { EXPECT_TRUE(synced); });
    world.scheduler.run_for(50ms);
  }

  // The records of `lost` slots never reach their holders, which is what an emptied disk looks like.
  Stripe stage(const std::set<Slot>& lost = {}) {
    Stripe stripe{step.run};
    Parities parity(std::ranges::max(records, {}, [](const Record& one) { return one.header.body_size(); })
                        .header.body_size(),
                    1);
    for (const Record& record : records) {
      Holder& holder = holders[record.header.slot];
      const Identity& self = holder.node.self;
      parity.add(record.header.slot, record.body);
      stripe.members.push_back({record.header, static_cast<uint64_t>(self.incarnation), disk_of(self.id)});
      if (lost.contains(record.header.slot)) continue;
      hold(holder, record);
      holder.depot.placed(step, {version_of(record.header).key},
                          {self.incarnation, parity_holder().node.self.incarnation});
    }
    stripe.parity = parity.row(0);
    parity_holder().depot.hold(stripe, [](const Result<>& synced) { EXPECT_TRUE(synced); });
    world.scheduler.run_for(50ms);
    return stripe;
  }

  // True if it says within a second that it has written all that it can.
  bool flush(Holder& holder, std::vector<Slot> slots) {
    const auto is_done = std::make_shared<bool>(false);
    Node& asker = parity_holder().node;
    asker.rpc.call(asker.peers.link(holder.node.self.address),
                   Flush{step, std::move(slots), holder.node.self.id}, {},
                   [is_done](const Result<Flush::Reply>& answer) { *is_done = answer.has_value(); });
    world.scheduler.run_for(1s);
    return *is_done;
  }

  // The slots whose very bytes are in a pack.
  std::vector<Slot> stored() {
    std::vector<Slot> slots;
    for (const Record& record : records) {
      const PackedBodies found = find_packed(world.files, step, {version_of(record.header)}, {""}).value();
      if (!found.empty() && read_body(world.files, found.begin()->second)->text() == join(record.body).text())
        slots.push_back(record.header.slot);
    }
    return slots;
  }

  Surroundings world;
  Declaration declaration =
      normalize({{"sim", "0", RunUid{7}}, 0, 1, {{.name = "f", .shape = {3, 50, 100}, .blocks = 4}}}).value();
  RunWriter writer{world.files, declaration};
  const StepName step{declaration.id, 0};
  const std::vector<Record> records{writer.record(0, 0, 1), writer.record(0, 1, 1), writer.record(0, 2, 1)};
  std::deque<Holder> holders;
};

TEST_F(Striping, ParityStaysUntilEveryRecordIsStoredAndIsNeverWritten) {
  start();
  stage();
  world.scheduler.run_for(30s);
  EXPECT_TRUE(flush(holders[0], {0}) && flush(holders[1], {1}));
  EXPECT_GT(parity_holder().depot.held_bytes(), 0);
  EXPECT_TRUE(flush(holders[2], {2}));
  EXPECT_EQ(parity_holder().depot.held_bytes(), 0);
  EXPECT_EQ(world.files.list(layout::step_folder(step.run, 0))->size(), 3);
}

TEST_F(Striping, APausedHoldersRecordIsRebuiltAtOnceFromAPackAndAHolder) {
  start();
  stage();
  const sim::Undo paused = holders[1].process.pause();
  EXPECT_TRUE(flush(holders[0], {0}) && flush(parity_holder(), {1}));
  EXPECT_THAT(stored(), ElementsAre(0, 1));
}

TEST_F(Striping, AHolderKeepsTheStripesBytesBesideAnotherEncodingOfTheBlock) {
  start();
  const Record other = too_large_for_float32(records[1]);
  hold(holders[1], other);
  stage({0});
  Node& teller = holders[2].node;
  teller.rpc.tell(teller.peers.link(holders[1].node.self.address), Stored{step, {version_of(other.header)}});
  world.scheduler.run_for(4s);
  EXPECT_THAT(stored(), ElementsAre(0));
}

TEST_F(Striping, AFullParityHolderStillRebuilds) {
  start(16);
  stage({2});
  hold(parity_holder(), writer.record(1, 0, 1));
  ASSERT_TRUE(parity_holder().depot.full());
  EXPECT_TRUE(flush(parity_holder(), {2}));
  EXPECT_THAT(stored(), ::testing::Contains(2));
}

TEST_F(Striping, AStripeThatCannotBeRebuiltGoesToTheStoreAndServesOnceARecordIsBack) {
  start();
  const std::string ending = ending_of(stage({0, 1}));
  world.scheduler.run_for(10s);
  EXPECT_EQ(parity_holder().depot.drain_obstacle(), nullptr);
  EXPECT_THAT(stored(), ElementsAre(2));
  const std::string stripe = fmt::format("{}1{}", prefix_of(parity_holder().node.self.incarnation), ending);
  const std::set<RecordKey> missing{version_of(records[0].header).key};
  EXPECT_EQ(rebuild_in_store(world.files, step, stripe, missing, "new.pack"), false);
  writer.pack("back.pack", {records[1]});
  EXPECT_EQ(rebuild_in_store(world.files, step, stripe, missing, "new.pack"), true);
  EXPECT_THAT(stored(), ElementsAre(0, 1, 2));
}

TEST_F(Striping, WrongParityMakesNoRecord) {
  Stripe stripe{step.run, {{records[0].header, 1, 1}, {records[1].header, 2, 2}}, join(records[1].body)};
  Rebuilding rebuilding(stripe, 0);
  rebuilding.add(1, records[1].body);
  EXPECT_EQ(rebuilding.finish().error().code, Code::kCorrupt);
}

TEST_F(Striping, AStripeNeedsDifferentBlocksOnDifferentDisksAndAllOfItsParity) {
  const Buffer parity(
      std::string(std::max(records[0].header.body_size(), records[1].header.body_size()), 'x'));
  const StripeMember first{records[0].header, 1, 1};
  const Stripe sound{step.run, {first, {records[1].header, 2, 2}}, parity};
  EXPECT_TRUE(decode_stripe(join(encode_stripe(sound))));
  EXPECT_FALSE(check_stripe({step.run, {first}, join(records[0].body)}));
  EXPECT_FALSE(check_stripe({step.run, {first, {records[1].header, 2, 1}}, parity}));
  EXPECT_FALSE(check_stripe({step.run, {first, {records[0].header, 2, 2}}, join(records[0].body)}));
  EXPECT_FALSE(check_stripe({step.run, sound.members, parity.slice(0, parity.size() - 1)}));
}

}  // namespace
}  // namespace tp::testing
