// Teams of holders on the simulation's clock, network and store.
#include <gmock/gmock.h>

#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "publish/flusher.hpp"
#include "publish/unobserved.hpp"
#include "reader/run_writer.hpp"
#include "stage/write_back.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint64_t kMiB = uint64_t{1} << 20;

struct Surroundings {
  sim::Scheduler scheduler{1, false};
  sim::Fabric fabric{scheduler};
  sim::Etcd etcd;
  sim::Files files;
  Unobserved unobserved{files};
};

struct Holder {
  Holder(Surroundings& world, uint64_t number)
      : process(world.scheduler, site),
        network(world.fabric, process),
        kv(world.etcd, process),
        workers(world.files, process),
        disk(world.unobserved),
        node({fmt::format("h{}", number), Incarnation{number + 1}, fmt::format("node:{}", number), ""},
             process, network, kv, workers, workers) {
    world.fabric.listen(node.self.address, network);
  }

  sim::Site site;
  sim::Process process;
  sim::Endpoint network;
  sim::EtcdClient kv;
  sim::StoreWorkers workers;
  sim::Disk disk;
  sim::FakeJournal journal{disk, process};
  Node node;
  Holdings holdings{node, journal, 1024 * kMiB, 80 * kMiB};
  Copier copier{node, holdings};
  WriteBack write_back{node, holdings, copier, 0};
};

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

}  // namespace
}  // namespace tp::testing
