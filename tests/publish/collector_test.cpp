#include "helper/publish/collector.hpp"

#include <gmock/gmock.h>

#include "fake/etcd.hpp"
#include "fake/network.hpp"
#include "fake/store_workers.hpp"
#include "publish/many_components.hpp"
#include "publish/unobserved.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

// A helper that knows of no other, so it finds only what is in the store.
class Collecting : public ::testing::Test {
 protected:
  Collecting() {
    kv.watch(std::string(keys::kWatched), [this](const KvUpdate& update) { node.directory.apply(update); });
  }

  Collection collect(const Record& saved) {
    return collect(std::vector<Vote>{{.slot = saved.header.slot, .digest = saved.header.digest}});
  }

  Collection collect(const std::vector<Vote>& votes) {
    Flusher flusher(node, 0);
    Collector collector(node, flusher, declaration, 0, votes);
    std::optional<Result<Collection>> outcome;
    Scope scope;
    scope.spawn(run(collector, outcome));
    scheduler.run();
    return outcome.value().value();
  }

  Task<> run(Collector& collector, std::optional<Result<Collection>>& outcome) {
    outcome = co_await collector.collect();
    scheduler.stop();
  }

  sim::Scheduler scheduler{1, false};
  sim::Site site;
  sim::Process process{scheduler, site};
  sim::Fabric fabric{scheduler};
  sim::Endpoint network{fabric, process};
  sim::Etcd etcd;
  sim::EtcdClient kv{etcd, process};
  sim::Files files;
  Unobserved unobserved{files};
  sim::StoreWorkers workers{files, process};
  Node node{{}, process, network, kv, workers, workers};
  Declaration declaration =
      normalize({{"sim", "0", RunUid{7}}, 0, 1, {{.name = "f", .shape = {3, 5, 10}, .blocks = 1}}}).value();
  RunWriter writer{files, declaration};
};

TEST_F(Collecting, PassesOverRefusedAndUndeclaredRecords) {
  const Record saved = writer.record(0, 0, 1);
  writer.pack("a.pack", {writer.record(0, 0, 66), too_large_for_float32(saved)});
  writer.pack("b.pack", {saved});
  EXPECT_THAT(collect(saved).records,
              ::testing::ElementsAre(::testing::Field(&PackedRecord::file, "b.pack")));
}

TEST_F(Collecting, ABlockWithOnlyAnUndeclaredRecordIsMissing) {
  const Record saved = writer.record(0, 0, 1);
  writer.pack("a.pack", {too_large_for_float32(saved)});
  EXPECT_THAT(collect(saved).missing, ::testing::ElementsAre(0));
}

TEST_F(Collecting, KeepsOnlyTheSumOfStatisticsThatWouldFillMemory) {
  constexpr uint32_t kBlocks = 2000;
  declaration = with_many_components(kBlocks);
  std::vector<Record> records;
  std::vector<Vote> votes;
  Stats expected;
  for (Slot slot = 0; slot < kBlocks; ++slot) {
    const RecordHeader& header = records.emplace_back(record_of_two_cells(declaration, slot)).header;
    votes.push_back({.slot = slot, .digest = header.digest});
    expected.merge(header.stats);
    if (records.size() == 100) writer.pack(fmt::format("{}.pack", slot), std::exchange(records, {}));
  }
  const Collection collection = collect(votes);
  ASSERT_EQ(collection.records.size(), kBlocks);
  uint64_t bytes = 0;
  for (const PackedRecord& record : collection.records) bytes += memory_of(record.entry.header);
  EXPECT_LT(bytes, 20U << 20U);
  const Stats sum = build_manifest(declaration, 0, collection.records).fields.at(0).stats;
  EXPECT_TRUE(sum.plausible(2 * kBlocks));
  for (size_t part = 0; part < expected.parts.size(); ++part) {
    EXPECT_EQ(sum.parts.at(part).histogram.counts, expected.parts[part].histogram.counts);
    EXPECT_NEAR(sum.parts[part].mean, expected.parts[part].mean, 1e-12 * expected.parts[part].max);
  }
}

}  // namespace
}  // namespace tp::testing
