// A real assembler on shards that are ill, and holders that pack where a test tells them to.
#include <gmock/gmock.h>

#include "common/store/manifest_marks.hpp"
#include "common/store/results.hpp"
#include "helper/hold/written_packs.hpp"
#include "helper/publish/assembler.hpp"
#include "publish/fake_node.hpp"
#include "publish/fake_shards.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr size_t kHolders = 8;
constexpr ShardId kIll = 2;

Declaration with_blocks(uint32_t blocks, bool pictures) {
  const FieldSpec field{.name = "f", .shape = {blocks, 2, 2}, .blocks = blocks, .pictures = pictures};
  return normalize({{"sim", "0", uid_from(7)}, 0, 1000, {field}}).value();
}

// Holder `n` packs every eighth block, on shard `n` or, once that has been found unfit, on the next.
struct Pool {
  explicit Pool(size_t shards = 6, uint32_t blocks = kHolders, bool pictures = false)
      : store(world.files, process, shards), declaration(with_blocks(blocks, pictures)) {
    KvUpdate update{.reset = true, .revision = 1};
    for (size_t number = 0; number < kHolders; ++number) {
      Node& holder = holders.emplace_back(world, number).node;
      holder.rpc.serve<Flush>(Access::kPoolKey, [this, number](const Flush& request, const Caller& caller) {
        caller.reply(answer(number, request));
      });
      holder.rpc.serve<StepIsPublished>(
          Access::kPoolKey,
          [this](const StepIsPublished& notice, const Caller&) { ++notices[notice.step.step]; });
      const HelperEntry entry{
          .identity = holder.self, .state = HelperState::kActive, .wire_version = kWireVersion};
      update.changes.push_back({keys::helper(holder.self.id), serialize(entry)});
      update.changes.push_back({keys::alive(holder.self.incarnation), holder.self.id});
    }
    node.directory.apply(update);
    world.fabric.listen(node.self.address, network);
  }
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() { world.scheduler.stop(); }

  [[nodiscard]] Record record(StepIndex step, Slot slot) const {
    return writer.record(step, slot, 1, Box{{slot, 0, 0}, {1, 2, 2}});
  }

  PackWord write_pack(size_t number, StepIndex step, ShardId shard) {
    std::vector<Record> records;
    for (Slot slot = number; slot < declaration.slot_count(); slot += kHolders)
      records.push_back(record(step, slot));
    const std::string name = name_on_shard(fmt::format("{}.pack", number), shard);
    writer.pack(name, records);
    return word_for(name, encode_pack(records));
  }

  Flush::Reply answer(size_t number, const Flush& request) {
    if (have_let_go.contains(number) || request.known.size() > request.unfit.size()) return {};
    return {{write_pack(number, request.step.step, (number + request.unfit.size()) % store.all.size())}};
  }

  Task<> run(StepIndex step, PipelineRef pipeline) {
    std::vector<Vote> votes;
    for (Slot slot = 0; slot < declaration.slot_count(); ++slot) {
      const Holders packer{holders[slot % kHolders].node.self.incarnation};
      votes.push_back({step, slot, kDecided, record(step, slot).header.digest, packer});
    }
    StageTimes times(process, process.now());
    Result<Publication> outcome = co_await assembler.publish(entry, step, votes, pipeline, times);
    serial_times[step] = times.serial();
    outcomes.insert_or_assign(step, std::move(outcome));
  }
  // As its run's oldest, unless it is given a pipeline.
  void begin(StepIndex step, const PipelineRef& pipeline = nullptr) {
    outcomes.erase(step);
    if (!pipeline && step > 0) std::ignore = mark_manifest(world.files, declaration.id, step - 1);
    scope.spawn(run(step, pipeline ? pipeline : std::make_shared<PublishPipeline>(process, step)));
  }
  bool publishes(StepIndex step, Duration within) {
    begin(step);
    wait(within);
    return is_published(step);
  }
  void wait(Duration time) { world.scheduler.run_for(time); }

  [[nodiscard]] bool is_published(StepIndex step) const {
    return outcomes.contains(step) && outcomes.at(step) && outcomes.at(step)->visible();
  }
  [[nodiscard]] std::string error_of(StepIndex step) const {
    return outcomes.contains(step) && !outcomes.at(step) ? outcomes.at(step).error().message : "";
  }
  std::vector<std::string> named_files(StepIndex step) {
    const Buffer bytes = world.files.read_all(layout::manifest(declaration.id, step)).value();
    return decode_manifest(declaration, bytes.span()).value().files;
  }
  size_t stored_files(StepIndex step) {
    return world.files.list(layout::step_folder(declaration.id, step)).value().size();
  }

  Surroundings world;
  sim::Site site;
  sim::Process process{world.scheduler, site};
  sim::Endpoint network{world.fabric, process};
  sim::EtcdClient kv{world.etcd, process};
  FakeShards store;
  Node node{{"assembler", Incarnation{99}, "node:99"}, process, network, kv, store, store};
  Declaration declaration;
  RunWriter writer{world.files, declaration};
  RunRef entry = std::make_shared<RunEntry>(RunEntry{.declaration = declaration});
  std::deque<FakeNode> holders;
  std::set<size_t> have_let_go;  // Of their records, and of their word.
  std::map<StepIndex, size_t> notices;
  std::map<StepIndex, Result<Publication>> outcomes;
  std::map<StepIndex, Duration> serial_times;
  Analyst analyst{node, {}};
  Assembler assembler{node, analyst, 1000};
  Scope scope;
};

TEST(IllShards, AStepOf2000BlocksCostsNoMoreWith40ShardsThanWith4) {
  const auto requests_until_visible = [](size_t shards) {
    Pool pool(shards, 2000);
    pool.begin(0);
    while (!pool.world.files.has(layout::manifest(pool.declaration.id, 0)) && pool.outcomes.empty())
      pool.wait(1ms);
    const size_t requests = pool.store.requests();
    pool.wait(10s);
    EXPECT_TRUE(pool.is_published(0)) << pool.error_of(0);
    EXPECT_EQ(pool.store.pack_reads, 0);
    for (const FakeShards::Shard& shard : pool.store.all) EXPECT_LE(shard.requests, 3);  // One is to tidy.
    return requests;
  };
  EXPECT_LE(requests_until_visible(40), requests_until_visible(4) + 2 * (kHolders - 4));
}

TEST(IllShards, HoldersHearOfThePublicationOnlyOnceItIsDurable) {
  Pool pool;
  pool.store.catalog.latency = 1s;
  pool.begin(0);
  while (!pool.world.files.has(layout::manifest(pool.declaration.id, 0)) && pool.outcomes.empty())
    pool.wait(1ms);
  EXPECT_EQ(pool.notices[0], 0);
  pool.wait(20s);
  EXPECT_EQ(pool.notices[0], kHolders);
}

TEST(IllShards, AShardThatNoPackIsOnHoldsNothingUp) {
  Pool pool(12);
  pool.store.all[10].is_silent = true;
  for (StepIndex step = 0; step < 4 * FakeShards::kThreads; ++step) ASSERT_TRUE(pool.publishes(step, 100ms));
}

TEST(IllShards, PacksOnAShardThatDoesNotShowThemArePackedAgain) {
  for (const FakeShards::Shard ill :
       {FakeShards::Shard{.is_silent = true}, FakeShards::Shard{.fails = true}, FakeShards::Shard{5s}}) {
    Pool pool;
    pool.store.all[kIll] = ill;
    ASSERT_TRUE(pool.publishes(0, 1s)) << pool.error_of(0);
    EXPECT_THAT(pool.named_files(0), Each(Not(HasSubstr("@2"))));
    EXPECT_EQ(pool.stored_files(0), kHolders + 1);
    pool.store.all[kIll] = {};
    pool.wait(2 * FakeShards::kTimeout);
    EXPECT_EQ(pool.stored_files(0), kHolders);
  }
}

TEST(IllShards, NothingIsPackedAgainIfAllAreSlow) {
  Pool pool;
  for (FakeShards::Shard& shard : pool.store.all) shard.latency = 3s;
  EXPECT_TRUE(pool.publishes(0, 4s));
  EXPECT_EQ(pool.node.counted("pack_found_unfit"), 0);
}

TEST(IllShards, ManyStepsThatWaitForASilentShardLeaveThreadsToOthers) {
  Pool pool;
  pool.store.all[kIll].is_silent = true;
  constexpr StepIndex kSteps = 2 * FakeShards::kThreads;
  for (StepIndex step = 0; step < kSteps; ++step) pool.begin(step);
  pool.wait(2s);
  for (StepIndex step = 0; step < kSteps; ++step) ASSERT_TRUE(pool.is_published(step));
}

TEST(IllShards, AShardThatDiesWhileAStepWaitsForItsTurnIsNotNamed) {
  Pool pool;
  const auto pipeline = std::make_shared<PublishPipeline>(pool.process, 0);
  pool.begin(1, pipeline);
  pool.wait(5s);
  pool.store.all[kIll].is_silent = true;
  pipeline->pass(PublishPipeline::Gate::kDated, 0);
  pipeline->pass(PublishPipeline::Gate::kVisible, 0);
  pool.wait(5s);
  EXPECT_EQ(pool.error_of(1), "shard 2 does not answer");
  ASSERT_TRUE(pool.publishes(1, 1s));
  EXPECT_THAT(pool.named_files(1), Each(Not(HasSubstr("@2"))));
}

TEST(IllShards, AShardThatDiesAfterAStepHasAskedItAheadOfItsTurnIsNotNamed) {
  using Gate = PublishPipeline::Gate;
  Pool pool;
  pool.store.is_like_a_bucket = true;
  const auto pipeline = std::make_shared<PublishPipeline>(pool.process, 0);
  pool.begin(2, pipeline);
  pool.wait(5s);
  const size_t requests = pool.store.all[kIll].requests;
  pipeline->pass(Gate::kDated, 0);
  pool.wait(600ms);
  EXPECT_EQ(pool.store.all[kIll].requests, requests + 1);
  pool.store.all[kIll].is_silent = true;
  pipeline->pass(Gate::kDated, 1);
  pipeline->pass(Gate::kVisible, 1);
  pool.wait(5s);
  EXPECT_EQ(pool.error_of(2), "shard 2 does not answer");
}

// Of steps that are prepared, and have waited for step 0.
void release_a_backlog(Pool& pool, StepIndex steps, Duration shards_latency) {
  pool.store.is_like_a_bucket = true;
  const auto pipeline = std::make_shared<PublishPipeline>(pool.process, 0);
  for (StepIndex step = 1; step <= steps; ++step) pool.begin(step, pipeline);
  pool.wait(5s);
  for (FakeShards::Shard& shard : pool.store.all) shard.latency = shards_latency;
  pipeline->pass(PublishPipeline::Gate::kDated, 0);
  pipeline->pass(PublishPipeline::Gate::kVisible, 0);
}

TEST(IllShards, ABacklogOnBusyShardsTakesLessThanARoundTripForEachStep) {
  constexpr StepIndex kSteps = 24;
  Pool pool;
  release_a_backlog(pool, kSteps, 400ms);
  pool.wait(kSteps * 400ms / 2);
  EXPECT_TRUE(pool.is_published(kSteps));
}

TEST(IllShards, BusyShardsGiveAnAssemblerNoReasonToYieldTheLead) {
  Pool pool;
  release_a_backlog(pool, 1, 400ms);
  pool.store.catalog.latency = 30ms;
  pool.wait(5s);
  EXPECT_GE(pool.serial_times.at(1), 30ms);
  EXPECT_LT(pool.serial_times.at(1), 100ms);
}

TEST(IllShards, AnAnalysisGivesWayIfAShardFallsSilentUnderIt) {
  Pool pool(6, kHolders, true);
  pool.begin(0);
  while (pool.store.all[kIll].requests == 0) pool.wait(100us);
  pool.store.all[kIll].is_silent = true;
  pool.wait(4s);
  ASSERT_TRUE(pool.outcomes.contains(0));
  EXPECT_THAT(pool.outcomes.at(0).value().problem.message, HasSubstr("shard 2 does not answer"));
  ASSERT_TRUE(pool.publishes(0, 10s));
  EXPECT_THAT(pool.named_files(0), Each(Not(HasSubstr("@2"))));
}

TEST(IllShards, AStepWhoseOnlyCopyIsOnASilentShardWaitsAndSaysForWhich) {
  Pool pool;
  pool.have_let_go = {kIll};
  pool.write_pack(kIll, 0, kIll);
  pool.store.all[kIll].is_silent = true;
  EXPECT_FALSE(pool.publishes(0, 5s));
  EXPECT_THAT(pool.error_of(0), HasSubstr("shard 2 does not answer"));
  pool.store.all[kIll] = {};
  EXPECT_TRUE(pool.publishes(0, 1s)) << pool.error_of(0);
}

TEST(IllShards, IfThatShardIsOnlySlowALaterAttemptWaitsLongEnough) {
  Pool pool;
  pool.have_let_go = {kIll};
  pool.write_pack(kIll, 0, kIll);
  pool.store.all[kIll].latency = 4s;
  for (int attempt = 0; attempt < 3 && !pool.is_published(0); ++attempt) pool.publishes(0, 30s);
  EXPECT_TRUE(pool.is_published(0)) << pool.error_of(0);
}

TEST(IllShards, APackThatNobodyTellsOfIsFoundBesideASilentShard) {
  Pool pool(12);
  pool.have_let_go = {3};
  pool.write_pack(3, 0, 3);
  pool.store.all[10].is_silent = true;
  EXPECT_TRUE(pool.publishes(0, 200ms));
  EXPECT_THAT(pool.named_files(0), ::testing::Contains("3@3.pack"));
}

TEST(IllShards, ASearchAsksForLittleOfASmallPack) {
  Pool pool;
  pool.have_let_go = {3};
  pool.write_pack(3, 0, 3);
  ASSERT_TRUE(pool.publishes(0, 200ms));
  EXPECT_EQ(pool.store.pack_reads, 1);
  EXPECT_LE(pool.store.pack_bytes_asked_for, 16 << 10);
}

TEST(IllShards, APackThatNobodyVouchesForIsWrittenAgain) {
  Pool pool;
  pool.have_let_go = {3};
  pool.store.unconfirmed.insert(layout::step_file(pool.declaration.id, 0, pool.write_pack(3, 0, 3).name));
  ASSERT_TRUE(pool.publishes(0, 1s)) << pool.error_of(0);
  EXPECT_THAT(pool.named_files(0), Each(Not("3@3.pack")));
  EXPECT_EQ(pool.stored_files(0), kHolders);
}

TEST(IllShards, AFileOfTheAssemblersOwnGoesToAShardThatTakesIt) {
  Pool pool(4);
  pool.store.all = {{.is_silent = true}, {.fails = true}, {.is_full = true}, {}};
  std::optional<Result<std::string>> name;
  const ShardCalls::Write put = [](Store& store, const std::string& file) {
    return store.put("sim/0/steps/0/" + file, {});
  };
  const auto write = [&]() -> Task<> {
    name = co_await pool.assembler.flusher().shards().write("a.index", put);
  };
  for (int file = 0; file < 20; ++file) {
    name.reset();
    pool.scope.spawn(write());
    pool.wait(1s);
    ASSERT_TRUE(name && *name == "a@3.index");
  }
  EXPECT_LE(pool.store.all[0].requests + pool.store.all[1].requests + pool.store.all[2].requests, 7);
}

}  // namespace
}  // namespace tp::testing
