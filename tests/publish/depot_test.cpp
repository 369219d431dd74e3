// Depots on the simulation's clock, network and store.
#include <gmock/gmock.h>

#include <numeric>

#include "helper/ledger/chain.hpp"
#include "publish/holder.hpp"
#include "publish/many_components.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Holding : public ::testing::Test {
 protected:
  Holding() { introduce(second); }

  // To `first`.
  void introduce(Holder& other) {
    KvUpdate update{.reset = true, .revision = 1};
    for (const Identity& one : {first.node.self, other.node.self}) {
      update.changes.push_back(
          {keys::helper(one.id), serialize(HelperEntry{.identity = one, .wire_version = kWireVersion})});
      update.changes.push_back({keys::alive(one.incarnation), one.id});
    }
    first.node.directory.apply(update);
    other.node.directory.apply(update);
  }

  // Or the nodes that are destroyed last would still send to the others.
  void TearDown() override { world.scheduler.stop(); }

  // Gives the keys, once the records are synced.
  std::vector<RecordKey> hold(Holder& holder, Slot begin, Slot end) {
    std::vector<Record> records;
    std::vector<RecordKey> held;
    for (Slot slot = begin; slot < end; ++slot)
      held.push_back({slot, records.emplace_back(writer.record(0, slot, 1)).header.digest});
    holder.depot.hold(std::move(records), [](const Result<>& synced) { EXPECT_TRUE(synced); });
    world.scheduler.run_for(50ms);
    return held;
  }

  void stage(Slot begin, Slot end) {
    for (Holder* holder : {&first, &second}) holder->depot.placed(step, hold(*holder, begin, end), both);
  }

  void flush(Need need = Need::kAwaited) {
    second.node.rpc.call(second.node.peers.link(first.node.self.address),
                         Flush{step, {}, first.node.self.id, need}, {},
                         [](const Result<Flush::Reply>& answer) { EXPECT_TRUE(answer); });
    world.scheduler.run_for(1s);
  }

  // How many records each pack has.
  std::vector<size_t> packs() {
    const std::vector<StoreEntry> files = world.files.list(layout::step_folder(declaration.id, 0)).value();
    std::vector<size_t> sizes;
    sizes.reserve(files.size());
    for (const StoreEntry& file : files)
      sizes.push_back(read_pack_index(world.files, layout::step_file(declaration.id, 0, file.name))->size());
    return sizes;
  }

  Surroundings world;
  Declaration declaration =
      normalize({{"sim", "0", RunUid{7}}, 0, 1, {{.name = "f", .shape = {3, 5, 10}, .blocks = 8}}}).value();
  RunWriter writer{world.files, declaration};
  const StepName step{declaration.id, 0};
  Holder first{world, 0};
  Holder second{world, 1};
  const Holders both{first.node.self.incarnation, second.node.self.incarnation};
};

TEST_F(Holding, ThePackerCachesAndWritesAndBothAreFreed) {
  stage(0, 4);
  EXPECT_GT(first.depot.cached_bytes(), 0);
  EXPECT_EQ(second.depot.cached_bytes(), 0);
  world.scheduler.run_for(30s);
  EXPECT_THAT(packs(), IsEmpty());
  flush();
  EXPECT_THAT(packs(), ElementsAre(4));
  EXPECT_EQ(first.node.counted("record_read_back"), 0);
  EXPECT_EQ(first.depot.cached_bytes(), 0);
  EXPECT_EQ(first.depot.held_bytes() + second.depot.held_bytes(), 0);
}

TEST_F(Holding, ARecordThatComesTwiceIsWrittenOnceAndCountsOnlyWhenSynced) {
  int answers = 0;
  {
    const sim::Undo stuck = first.site.stuck_disk.impose();
    for (int i = 0; i < 2; ++i)
      first.depot.hold({writer.record(0, 0, 1)},
                       [&](const Result<>& synced) { answers += synced ? 1 : 100; });
    world.scheduler.run_for(1s);
    EXPECT_EQ(answers, 0);
  }
  world.scheduler.run_for(1s);
  EXPECT_EQ(answers, 2);
  EXPECT_THAT(first.disk.held(), ::testing::SizeIs(1));
}

TEST_F(Holding, AFailedWriteFailsEveryCallThatWaitsForIt) {
  const sim::Undo full = first.site.full_disk.impose();
  int failures = 0;
  for (int i = 0; i < 2; ++i)
    first.depot.hold({writer.record(0, 0, 1)}, [&](const Result<>& synced) { failures += synced ? 0 : 1; });
  world.scheduler.run_for(1s);
  EXPECT_EQ(failures, 2);
  EXPECT_EQ(first.depot.held_bytes(), 0);
}

TEST_F(Holding, LargeHeadersCountInTheCacheAndInPacks) {
  constexpr uint32_t kBlocks = 1000;
  const Declaration wide = with_many_components(kBlocks);
  std::vector<Record> records;
  std::vector<RecordKey> held;
  uint64_t bytes = 0;
  for (Slot slot = 0; slot < kBlocks; ++slot) {
    const RecordHeader& header = records.emplace_back(record_of_two_cells(wide, slot)).header;
    held.push_back({slot, header.digest});
    for (const Stats& part : header.stats.parts) bytes += sizeof(uint64_t) * part.histogram.counts.size();
  }
  first.depot.hold(std::move(records), [](const Result<>& synced) { EXPECT_TRUE(synced); });
  world.scheduler.run_for(50ms);
  EXPECT_GT(first.depot.cached_bytes(), bytes);
  first.depot.placed(step, held, both);
  flush();
  EXPECT_THAT(packs(), ::testing::Each(::testing::Lt(100)));
  EXPECT_EQ(first.depot.held_bytes(), 0);
}

TEST_F(Holding, StraysShareAFile) {
  for (Slot slot = 0; slot < 8; ++slot) hold(first, slot, slot + 1);
  world.scheduler.run_for(15s);
  EXPECT_THAT(packs(), ElementsAre(8));
}

TEST_F(Holding, AStrayIsWrittenThoughADrainerHasNamedItsHeirs) {
  hold(first, 0, 1);
  const GivenUp notice{step, {version_of(writer.record(0, 0, 1).header)}, Incarnation{77}, {both[1]}};
  second.node.rpc.tell(second.node.peers.link(first.node.self.address), notice);
  world.scheduler.run_for(15s);
  EXPECT_THAT(packs(), ElementsAre(1));
}

TEST_F(Holding, AHolderOfACopyAndAParityDoesNotTellItselfOfARepair) {
  stage(0, 1);
  const RecordVersion version = version_of(writer.record(0, 0, 1).header);
  first.node.rpc.call(first.node.peers.link(first.node.self.address),
                      StillHolding{first.node.self.id, both[0], {{step, version}}}, {},
                      [](const Result<StillHolding::Reply>& answer) { EXPECT_TRUE(answer); });
  world.scheduler.run_for(50ms);
  size_t notices = 0;
  world.fabric.on_request.emplace_back([&](const auto& /*from*/, const auto* /*to*/, const Frame& request) {
    notices += request.type == GivenUp::kType ? 1 : 0;
  });
  second.node.rpc.tell(second.node.peers.link(first.node.self.address),
                       GivenUp{step, {version}, both[1], both});
  world.scheduler.run_for(50ms);
  world.fabric.on_request.pop_back();
  EXPECT_EQ(notices, 1);
}

TEST_F(Holding, AStrayOfAPublishedStepGoesWithoutAWrite) {
  hold(first, 0, 4);
  ASSERT_TRUE(world.files.put(layout::deletion(step.run, step.step, step.step + 1), {}));
  ASSERT_TRUE(world.files.put(layout::manifest(step.run, step.step), {}));
  world.scheduler.run_for(15s);
  EXPECT_EQ(first.depot.held_bytes(), 0);
  EXPECT_EQ(first.node.counted("packs_written"), 0);
}

TEST_F(Holding, RecordsReachTheStoreWhateverTheirSenderSays) {
  const Holders reversed{both[1], both[0]};
  first.depot.placed(step, hold(first, 0, 1), reversed);  // Each is told that the other packs.
  second.depot.placed(step, hold(second, 0, 1), both);
  first.depot.placed(step, hold(first, 1, 2), {Incarnation{77}, both[0]});
  first.depot.placed(step, hold(first, 2, 3), {});
  first.depot.placed(step, hold(first, 3, 4), {both[1]});
  first.depot.placed(step, {{9, {}}}, both);
  world.scheduler.run_for(15s);
  EXPECT_EQ(first.depot.held_bytes() + second.depot.held_bytes(), 0);
  const std::vector<size_t> sizes = packs();
  EXPECT_GE(std::reduce(sizes.begin(), sizes.end()), 4);
}

TEST_F(Holding, AFillingStepYieldsToIntakeAndIsWrittenAsSoonAsThatEnds) {
  stage(0, 4);
  first.intake_is_busy = true;
  flush(Need::kFilling);
  world.scheduler.run_for(10s);
  EXPECT_THAT(packs(), IsEmpty());
  first.intake_is_busy = false;
  world.scheduler.run_for(200ms);
  EXPECT_THAT(packs(), ElementsAre(4));
}

TEST_F(Holding, APackIsWrittenDuringABurstOnceTheRateWithoutWritesIsKnown) {
  first.received_bytes = [&] { return first.node.loop.now().time_since_epoch().count(); };
  first.intake_is_busy = true;
  stage(0, 4);
  flush(Need::kFilling);
  EXPECT_THAT(packs(), ElementsAre(4));
}

TEST_F(Holding, IntakeWithTimeToSpareHoldsNoPack) {
  stage(0, 4);
  first.intake_is_busy = true;
  first.load = IntakeLoad::kLight;
  flush(Need::kFilling);
  world.scheduler.run_for(200ms);
  EXPECT_THAT(packs(), ElementsAre(4));
}

TEST_F(Holding, ARunThatAsksForManyStepsDoesNotKeepAnotherWaiting) {
  constexpr StepIndex kSteps = 100;
  const Declaration other = normalize({{"other", "0", RunUid{8}}, 0, 1, declaration.fields}).value();
  RunWriter other_writer{world.files, other};
  std::vector<Record> records;
  for (StepIndex index = 0; index < kSteps; ++index) records.push_back(writer.record(index, 0, 1));
  records.push_back(other_writer.record(0, 0, 1));
  for (const Record& record : records) first.depot.hold({record}, [](const Result<>& /*synced*/) {});
  world.scheduler.run_for(500ms);
  std::vector<RunId> answered;
  for (const Record& record : records) {
    second.node.rpc.call(second.node.peers.link(first.node.self.address),
                         Flush{{record.run, record.header.step}, {0}, first.node.self.id, Need::kAwaited}, {},
                         [&](const Result<Flush::Reply>& /*answer*/) { answered.push_back(record.run); });
  }
  world.scheduler.run_for(5s);
  ASSERT_EQ(answered.size(), kSteps + 1);
  EXPECT_LT(std::ranges::find(answered, other.id) - answered.begin(), kSteps / 2);
}

TEST_F(Holding, IntakeThatNeverPausesHoldsAPackForOnlySoLong) {
  stage(0, 4);
  first.intake_is_busy = true;
  flush(Need::kFilling);
  world.scheduler.run_for(kLongestYield);
  EXPECT_THAT(packs(), ElementsAre(4));
}

TEST_F(Holding, ACompleteStepDoesNotYield) {
  first.intake_is_busy = true;
  stage(0, 4);
  flush(Need::kComplete);
  EXPECT_THAT(packs(), ElementsAre(4));
  stage(4, 8);
  flush(Need::kAwaited);
  EXPECT_THAT(packs(), ElementsAre(4, 4));
}

TEST_F(Holding, ADrainDoesNotYield) {
  first.intake_is_busy = true;
  stage(0, 4);
  first.node.begin_draining();
  first.depot.drain();
  world.scheduler.run_for(1s);
  EXPECT_THAT(packs(), ElementsAre(4));
  EXPECT_EQ(first.depot.drain_obstacle(), nullptr);
}

TEST_F(Holding, RepairDoesNotYield) {
  second.intake_is_busy = true;
  stage(0, 4);
  second.node.directory.apply({.revision = 2, .changes = {{keys::alive(both[0]), std::nullopt}}});
  world.scheduler.run_for(1s);
  EXPECT_THAT(packs(), ElementsAre(4));
}

TEST_F(Holding, AHolderThatIsShortOfSpaceHurriesItsPacker) {
  Holder small{world, 2, 6 * kLeastRecordBytes};
  introduce(small);
  first.intake_is_busy = true;
  const Holders holders{both[0], small.node.self.incarnation};
  for (Holder* holder : {&first, &small}) holder->depot.placed(step, hold(*holder, 0, 4), holders);
  world.scheduler.run_for(2s);
  EXPECT_EQ(small.depot.held_bytes(), 0);
  EXPECT_EQ(small.node.counted("packs_written"), 0);
  world.scheduler.stop();
}

TEST_F(Holding, AFullHolderTakesNoMoreAndDoesNotWaitForWordOfItsStrays) {
  Holder small{world, 2, 4 * kLeastRecordBytes};
  hold(small, 0, 4);
  ASSERT_TRUE(small.depot.full());
  std::optional<Result<>> outcome;
  small.depot.hold({writer.record(0, 4, 1)}, [&](const Result<>& synced) { outcome = synced; });
  world.scheduler.run_for(500ms);
  EXPECT_FALSE(outcome.value());
  EXPECT_EQ(small.depot.held_bytes(), 0);
  world.scheduler.stop();
}

TEST_F(Holding, ALatePackIsRemovedThoughItsWriteFailedAndAnotherHolderHasStoredItsRecords) {
  Holder& late = first;
  const std::vector<RecordKey> held = hold(late, 0, 1);
  late.depot.placed(step, held, both);
  ASSERT_TRUE(world.files.put(layout::deletion(step.run, step.step, step.step + 1), {}));
  ASSERT_TRUE(world.files.put(layout::manifest(step.run, step.step), {}));
  second.node.rpc.call(second.node.peers.link(late.node.self.address), Flush{step, {}, late.node.self.id}, {},
                       [](const Result<Flush::Reply>& /*answer*/) {});
  const auto is_pack = [](const StoreEntry& file) { return file.name.ends_with(layout::kPackSuffix); };
  while (std::ranges::none_of(world.files.list(layout::step_folder(step.run, step.step)).value(), is_pack))
    world.scheduler.run_for(50us);
  {
    const sim::Undo outage = late.site.no_store.impose();
    second.node.rpc.tell(second.node.peers.link(late.node.self.address),
                         Stored{step, {version_of(writer.record(0, 0, 1).header)}});
    world.scheduler.run_for(10s);
  }
  world.scheduler.run_for(10s);
  EXPECT_THAT(packs(), IsEmpty());
  EXPECT_EQ(late.depot.held_bytes(), 0);
}

TEST_F(Holding, ALedgerThatCatchesUpWithTheStoreRemovesThePacksThatTheLastManifestDoesNotName) {
  writer.publish(0, 1);
  const std::vector<size_t> named = packs();
  writer.pack("stray.pack", {writer.record(0, 0, 1)});
  EXPECT_EQ(catch_up(world.files, declaration.id, {}).value().published, 1);
  EXPECT_EQ(packs(), named);
}

TEST_F(Holding, AStoreThatHasBeenFullGetsNoSecondPackOfABlockThatComesAgain) {
  std::optional<sim::Undo> full(world.files.full.impose());
  stage(0, 1);
  world.scheduler.run_for(kLongestWait + 1s);
  full.reset();
  world.scheduler.run_for(2s);
  ASSERT_THAT(packs(), ElementsAre(1));
  stage(0, 1);
  flush();
  EXPECT_THAT(packs(), ElementsAre(1));
  EXPECT_EQ(first.depot.held_bytes() + second.depot.held_bytes(), 0);
}

TEST_F(Holding, ASecondHolderThatFindsTheStoreFullDoesNotTakeItForDown) {
  const sim::Undo full = world.files.full.impose();
  stage(0, 1);
  first.node.rpc.call(first.node.peers.link(second.node.self.address),
                      Flush{step, {0}, second.node.self.id, Need::kAwaited}, {},
                      [](const Result<Flush::Reply>& answer) { EXPECT_FALSE(answer); });
  world.scheduler.run_for(1s);
  EXPECT_FALSE(second.depot.store_is_down());
}

TEST_F(Holding, AFullStoreIsForgottenOnceOthersHaveStoredWhatWaited) {
  std::optional<sim::Undo> full(world.files.full.impose());
  stage(0, 1);
  world.scheduler.run_for(kLongestWait + 1250ms);  // Between two tries.
  ASSERT_TRUE(first.depot.store_full());
  full.reset();
  writer.pack("another.pack", {writer.record(0, 0, 1)});
  world.scheduler.run_for(2s);
  stage(1, 2);
  EXPECT_THAT(packs(), ElementsAre(1));
  EXPECT_FALSE(first.depot.store_failing());
  EXPECT_FALSE(first.depot.store_is_down());
}

}  // namespace
}  // namespace tp::testing
