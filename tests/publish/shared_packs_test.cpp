// Teams of holders on the simulation's clock, network and store.
#include <gmock/gmock.h>

#include "ledger/parked.hpp"
#include "publish/flusher.hpp"
#include "publish/holder.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Four holders with a record each. The first is to write their pack.
class SharingAPack : public ::testing::Test {
 protected:
  SharingAPack() {
    for (Slot slot = 0; slot < 4; ++slot) {
      Holder& holder = holders.emplace_back(world, slot);
      holder.write_back.take(holder.holdings.add(writer.record(0, slot, 1), Held::Role::kStaging));
    }
  }

  template <class T>
  T finish(Task<T> task) {
    std::optional<T> outcome;
    Scope scope;
    scope.spawn(keep(std::move(task), outcome));
    world.scheduler.run();
    return outcome.value();
  }
  template <class T>
  Task<> keep(Task<T> task, std::optional<T>& outcome) {
    outcome = co_await task;
    world.scheduler.stop();
  }

  // Gives the holders that failed.
  std::vector<HelperId> flush() {
    const Identity& first = holders.front().node.self;
    std::vector<FlushOrder> orders;
    for (const Holder& holder : holders) {
      const PackTeam team{first.address, first.incarnation, holders.size()};
      orders.push_back({holder.node.self.address, {{declaration.id, 0}, {}, holder.node.self.id, team}});
    }
    return finish(flusher.flush(std::move(orders)));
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

  // Asks for room in a pack of each step at once, sends nothing, and gives the time until each had it.
  Task<std::vector<Duration>> join(std::vector<uint64_t> bytes) {
    const Identity& to = holders.front().node.self;
    const Inbox<Answer<uint64_t>> answers(assembler.process);
    for (size_t step = 0; step < bytes.size(); ++step) {
      const JoinPack request{to.incarnation, {declaration.id, step}, 1, bytes[step]};
      assembler.node.ask(to.address, request, 1s, answers, step);
    }
    std::vector<Duration> waits(bytes.size(), Duration::max());
    for (size_t awaited = bytes.size(); awaited > 0; --awaited) {
      const Answer<uint64_t> answer = co_await answers;
      if (answer.result) waits[answer.from] = world.scheduler.now();
    }
    co_return waits;
  }

  Surroundings world;
  Declaration declaration =
      normalize({{"sim", "0"}, 0, 1, {{.name = "f", .shape = {3, 5, 10}, .blocks = 4}}}).value();
  RunWriter writer{world.files, declaration};
  std::list<Holder> holders;
  Holder assembler{world, 9};
  Flusher flusher{assembler.node, 0};
};

TEST_F(SharingAPack, MakesOneFileAndFreesEveryHolder) {
  EXPECT_THAT(flush(), IsEmpty());
  EXPECT_THAT(packs(), ElementsAre(4));
  for (const Holder& holder : holders) EXPECT_EQ(holder.holdings.held_bytes(), 0);
}

TEST_F(SharingAPack, GoesAheadWithoutAPausedHolder) {
  const auto paused = holders.back().process.pause();
  EXPECT_THAT(flush(), ElementsAre("h3"));
  EXPECT_THAT(packs(), ElementsAre(3));
  EXPECT_LT(world.scheduler.now(), 400ms);
}

TEST_F(SharingAPack, LeavesAPausedWriter) {
  const auto paused = holders.front().process.pause();
  EXPECT_THAT(flush(), ElementsAre("h0"));
  EXPECT_THAT(packs(), ElementsAre(1, 1, 1));
  EXPECT_LT(world.scheduler.now(), 400ms);
}

TEST_F(SharingAPack, TheWriterTakesOneLargePackAtATimeAndLetsSmallOnesPass) {
  const std::vector<Duration> waits = finish(join({30 * kMiB, 30 * kMiB, kMiB, 50 * kMiB}));
  EXPECT_LT(waits[0], 100ms);
  EXPECT_GT(waits[1], 300ms) << "until the first is given up";
  EXPECT_LT(waits[1], 2s);
  EXPECT_LT(waits[2], 100ms);
  EXPECT_EQ(waits[3], Duration::max()) << "it never fits";
}

TEST_F(SharingAPack, ALatePackIsRemovedThoughItsWriteFailedAndAnotherHolderHasStoredItsRecords) {
  Holder& late = holders.back();
  const StepName step{declaration.id, 0};
  const HeldRef held = late.holdings.of(step).front();
  ASSERT_TRUE(world.files.put(layout::manifest(step.run, step.step), {}));
  late.write_back.take_now(held);
  const auto is_pack = [](const StoreEntry& file) { return file.name.ends_with(layout::kPackSuffix); };
  while (std::ranges::none_of(world.files.list(layout::step_folder(step.run, step.step)).value(), is_pack))
    world.scheduler.run_for(50us);
  {
    const sim::Undo outage = late.site.no_store.impose();
    assembler.node.rpc.tell(assembler.node.peers.link(late.node.self.address), Stored{step, {held->id}});
    world.scheduler.run_for(10s);
  }
  world.scheduler.run_for(10s);
  EXPECT_THAT(packs(), IsEmpty());
  EXPECT_EQ(late.holdings.held_bytes(), 0);
}

TEST_F(SharingAPack, ALedgerThatCatchesUpWithTheStoreRemovesThePacksThatTheLastManifestDoesNotName) {
  writer.publish(0, 1);
  const std::vector<size_t> named = packs();
  writer.pack("stray.pack", {writer.record(0, 0, 1)});
  EXPECT_EQ(catch_up(world.files, declaration.id, {}).value().ledger.published, 1);
  EXPECT_EQ(packs(), named);
}

}  // namespace
}  // namespace tp::testing
