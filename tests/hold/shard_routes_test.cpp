#include "helper/hold/shard_routes.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tp {
namespace {

using End = ShardRoutes::End;

constexpr uint64_t kPack = uint64_t{8} << 20;

class Shards4 : public ::testing::Test {
 protected:
  Shards4() {
    routes.adopt({{.id = 0, .has_catalog = true}, {.id = 1}, {.id = 2}, {.id = 3}});
    for (ShardId shard = 0; shard < 4; ++shard) write(shard, 100ms);
  }

  void write(ShardId shard, Duration took, End end = End::kWritten) {
    routes.note_begun(shard, kPack);
    routes.note_ended(shard, kPack, took, end, now);
  }
  // The others answer at once. True if that one was asked.
  bool probe_all_but(ShardId silent) {
    std::vector<ShardId> asked = routes.begin_probes(true, now);
    const bool is_asked = std::erase(asked, silent) > 0;
    for (const ShardId shard : asked) routes.note_probe(shard, ShardProbe(), now);
    return is_asked;
  }
  // How many of 1,000 packs each would get.
  std::map<ShardId, int> shares(const std::set<ShardId>& tried = {}) const {
    std::map<ShardId, int> counts;
    for (uint64_t random = 0; random < 1000; ++random)
      ++counts[routes.choose(kPack, tried, now, random).value()];
    return counts;
  }

  ShardRoutes routes;
  Instant now = Instant() + 1h;
};

TEST_F(Shards4, LikeShardsGetLikeSharesButForOneThatIsBusyOrTried) {
  EXPECT_EQ(shares(), (std::map<ShardId, int>{{0, 250}, {1, 250}, {2, 250}, {3, 250}}));
  routes.note_begun(2, kPack);
  EXPECT_EQ(shares({0}), (std::map<ShardId, int>{{1, 500}, {3, 500}}));
  EXPECT_EQ(routes.choose(kPack, {0, 1, 2, 3}, now, 0), std::nullopt);
}

TEST_F(Shards4, OnlyActiveShardsGetPacksAndEmptierOnesGetMore) {
  routes.adopt({{0, ShardState::kRetiring, true}, {1, ShardState::kForgotten}});
  routes.note_probe(2, ShardProbe{.space = StoreSpace{1 << 30, 24 << 20}}, now);
  routes.note_probe(3, ShardProbe{.space = StoreSpace{1 << 30, 74 << 20}}, now);
  EXPECT_EQ(shares(), (std::map<ShardId, int>{{2, 250}, {3, 750}}));
}

TEST_F(Shards4, NoShardGetsAheadOfItsShareOverManyBursts) {
  const auto counts = [this](int packs) {
    std::mt19937_64 random(1);
    std::map<ShardId, int> chosen;
    for (; packs > 0; --packs) {
      const ShardId shard = routes.choose(kPack, {}, now, random()).value();
      routes.note_chosen(shard, kPack);
      ++chosen[shard];
    }
    return chosen;
  };
  EXPECT_EQ(counts(400), (std::map<ShardId, int>{{0, 100}, {1, 100}, {2, 100}, {3, 100}}));
  routes.note_probe(0, ShardProbe{.space = StoreSpace{1 << 30, 24 << 20}}, now);
  routes.note_probe(1, ShardProbe{.space = StoreSpace{1 << 30, 74 << 20}}, now);
  EXPECT_EQ(counts(400), (std::map<ShardId, int>{{0, 40}, {1, 120}, {2, 120}, {3, 120}}));
}

TEST_F(Shards4, AShardThatHasStoppedIsFoundByAProbeLongBeforeItsWriteIsLate) {
  for (ShardId shard = 0; shard < 4; ++shard) write(shard, 10s);
  routes.note_awaited(1);
  EXPECT_EQ(std::ranges::count(routes.begin_probes(false, now), 1), 1);
  EXPECT_FALSE(routes.has_stopped(1, now + 400ms));
  for (const ShardId other : {0, 2, 3}) routes.note_probe(other, ShardProbe(), now);
  EXPECT_TRUE(routes.has_stopped(1, now + 1s));
  EXPECT_GT(routes.late_after(1, kPack, now), 10s);
}

TEST_F(Shards4, AShardThatIsAboutAsBusyAsTheOthersIsNeitherLateNorRested) {
  routes.begin_probes(true, now);
  now += 400ms;
  for (const ShardId other : {kCatalog, 0U, 2U, 3U}) routes.note_probe(other, ShardProbe(), now);
  now += 700ms;
  EXPECT_FALSE(routes.has_stopped(1, now));
  EXPECT_TRUE(routes.silent_shards(now).empty());
  routes.note_probe(1, ShardProbe(), now);
  EXPECT_TRUE(shares().contains(1));
  EXPECT_GT(routes.late_after(1, kPack, now), 5s);
}

TEST_F(Shards4, WritesMayTakeAsLongAsIsUsualOnlyWhileAShardAnswers) {
  for (int pack = 0; pack < 32; ++pack) write(pack % 4, 6s);
  probe_all_but(1);
  EXPECT_GT(routes.hung_after(kPack, now), 12s);
  EXPECT_EQ(routes.hung_after(kPack, now + 5s), 0s);
}

TEST_F(Shards4, ASlowShardDoesNotSetItsOwnStandard) {
  const Duration allowed = routes.late_after(1, kPack, now);
  for (int i = 0; i < 20; ++i) write(1, 10s);
  EXPECT_EQ(routes.late_after(1, kPack, now), allowed);
  EXPECT_FALSE(shares().contains(1));
}

TEST_F(Shards4, ASilentShardIsTriedOnlyByProbesUntilItAnswersAndThenByOnePack) {
  routes.note_late(1, now);
  EXPECT_TRUE(probe_all_but(1));
  now += 1h;
  EXPECT_FALSE(probe_all_but(1));  // One thread hangs, and no more.
  EXPECT_EQ(routes.silent_shards(now), std::set<ShardId>{1});
  EXPECT_FALSE(shares().contains(1));
  routes.note_probe(1, ShardProbe(), now);
  EXPECT_FALSE(shares().contains(1));  // That answer was slow.
  now += 30s;
  EXPECT_TRUE(shares().contains(1));
  for (ShardId shard = 0; shard < 4; ++shard) routes.note_begun(shard, kPack);
  EXPECT_FALSE(shares().contains(1));
  routes.note_ended(1, kPack, 100ms, End::kWritten, now);
  routes.note_begun(1, kPack);
  EXPECT_TRUE(shares().contains(1));
}

TEST_F(Shards4, AFullShardRestsForLongerAfterEachRefusal) {
  for (const Duration rest : {2s, 8s, 30s, 30s}) {
    write(1, 1ms, End::kFailed);
    routes.note_probe(1, ShardProbe(), now);
    now += rest - 1ms;
    EXPECT_FALSE(shares().contains(1));
    now += 1ms;
    EXPECT_TRUE(shares().contains(1));
  }
}

TEST_F(Shards4, InAnOverloadTheOneShardThatWasOnTimeDoesNotGetEverything) {
  for (ShardId shard = 1; shard < 4; ++shard) {
    routes.note_late(shard, now);
    routes.note_probe(shard, ShardProbe(), now);
  }
  EXPECT_EQ(shares().size(), 4);
}

TEST_F(Shards4, TheCatalogsShardRestsWhileTheCatalogIsSlow) {
  EXPECT_TRUE(probe_all_but(kCatalog));
  now += 1s;
  EXPECT_EQ(routes.silent_shards(now), std::set<ShardId>{0});
  routes.note_probe(kCatalog, ShardProbe(), now);
  EXPECT_EQ(shares().size(), 3);
  EXPECT_FALSE(shares().contains(0));
}

TEST(HedgeBudget, HedgesThatLoseAddAFewPercentAndThoseThatWinAreFree) {
  for (const bool wins : {false, true}) {
    HedgeBudget budget;
    int hedges = 0;
    for (int pack = 0; pack < 1000; ++pack) {
      const bool hedged = budget.allows(kPack, 2);
      if (hedged) budget.note_hedge(kPack), budget.note_surplus_ended(kPack), ++hedges;
      budget.note_pack(hedged && wins);
    }
    EXPECT_TRUE(wins ? hedges == 1000 : hedges > 20 && hedges < 40) << hedges;
  }
}

TEST(HedgeBudget, WritesThatHangNeedNoTokenButTakeOnlySoManyThreadsAndBytes) {
  for (const auto& [bytes, most] :
       {std::pair(uint64_t{1}, 16), std::pair(4 * kPack, 4), std::pair(99 * kPack, 1)}) {
    HedgeBudget budget;
    int hedges = 0;
    for (; hedges < 100 && budget.allows(bytes, 100); ++hedges) budget.note_hedge(bytes);
    EXPECT_EQ(hedges, most);
  }
}

}  // namespace
}  // namespace tp
