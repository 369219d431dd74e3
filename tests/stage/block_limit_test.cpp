#include "stage/block_limit.hpp"

#include <gtest/gtest.h>

#include <tuple>

#include "stage/waves.hpp"

namespace tp {
namespace {

constexpr Instant kStart = Instant() + 1h;
constexpr uint64_t kSmall = 64 << 10;
constexpr uint64_t kLarge = 8 << 20;

BlockLimit after_quick_rounds(int rounds, size_t helpers_on_machine = 1, uint64_t block_bytes = kSmall) {
  BlockLimit limit;
  limit.note_offer(kStart, block_bytes, helpers_on_machine, 1);
  for (int i = 0; i < rounds; ++i) limit.note_round(kStart, kStart + 1ms, true);
  return limit;
}

TEST(BlockLimit, FallsOnceForEachRoundOfDelayAndRecovers) {
  BlockLimit limit = after_quick_rounds(20);
  ASSERT_EQ(limit.blocks(), 24U);
  for (int i = 0; i < 20; ++i) limit.note_round(kStart, kStart + 400ms, true);
  EXPECT_EQ(limit.blocks(), 16U);
  for (int i = 0; i < 200; ++i) limit.note_round(kStart + 1s, kStart + 1001ms, true);
  EXPECT_EQ(limit.blocks(), 26U);  // By one block for each round of them all.
}

TEST(BlockLimit, NeverFallsBelowOneBlock) {
  BlockLimit limit = after_quick_rounds(0, 4096);
  for (int i = 0; i < 20; ++i) limit.note_round(kStart + i * 1s, kStart + i * 1s + 400ms, true);
  EXPECT_EQ(limit.blocks(), 1U);
}

TEST(BlockLimit, StartsEachBurstLowAndDoublesWithEachQuickRound) {
  BlockLimit limit = after_quick_rounds(4);
  limit.note_offer(kStart + 100ms, kSmall, 1, 1);
  EXPECT_EQ(limit.blocks(), 8U);
  limit.note_offer(kStart + 10s, kSmall, 1, 1);
  EXPECT_EQ(limit.blocks(), 4U);
}

TEST(BlockLimit, GrowsOnlyWhileItHoldsOffersBack) {
  BlockLimit limit = after_quick_rounds(0);
  for (int i = 0; i < 20; ++i) limit.note_round(kStart, kStart + 1ms, false);
  EXPECT_EQ(limit.blocks(), 4U);
}

TEST(BlockLimit, TheHelpersOfAMachineShareOneCeiling) {
  EXPECT_EQ(after_quick_rounds(100, 6, kLarge).blocks(), 32U);
  EXPECT_EQ(after_quick_rounds(100, 64, kLarge).blocks(), 3U);
  EXPECT_EQ(after_quick_rounds(0, 64, kLarge).blocks(), 1U);
  EXPECT_EQ(after_quick_rounds(100, 64, kSmall).blocks(), 24U);
  EXPECT_EQ(after_quick_rounds(100, 1024, kSmall).blocks(), 2U);
}

TEST(BlockLimit, ManyHelpersBehindOneLinkKeepItsQueueShorter) {
  for (const auto& [helpers, machines, most, least] :
       {std::tuple(16, 4, 32.0, 32.0), {128, 1, 12.0, 12.0}, {128, 4, 6.0, 0.5}}) {
    BlockLimit limit;
    limit.note_offer(kStart, kSmall, helpers, machines);
    for (int i = 0; i < 100; ++i) limit.note_round(kStart, kStart + 1ms, true);
    EXPECT_EQ(limit.average(), most) << helpers << " on each of " << machines;
    for (int i = 0; i < 20; ++i) limit.note_round(kStart + i * 1s, kStart + i * 1s + 100ms, true);
    EXPECT_EQ(limit.average(), least) << helpers << " on each of " << machines;
    EXPECT_GE(limit.blocks(), 1U);
  }
}

TEST(BlockLimit, OnlySmallBlocksOnACrowdedMachineGoInWaves) {
  EXPECT_EQ(after_quick_rounds(0, 1024, kSmall).wave(), 21U);
  EXPECT_EQ(after_quick_rounds(0, 64, kSmall).wave(), 0U);
  EXPECT_EQ(after_quick_rounds(0, 1024, kLarge).wave(), 0U);
}

TEST(Waves, RestUntilTheAverageIsBackAtTheLimit) {
  const BlockLimit two = after_quick_rounds(100, 1024);
  Waves waves;
  EXPECT_EQ(waves.rest(kStart, 20, two), 0ms);
  EXPECT_NEAR(to_seconds(waves.rest(kStart + 100ms, 0, two)), 0.9, 1e-6);
  EXPECT_NEAR(to_seconds(waves.rest(kStart + 500ms, 0, two)), 0.5, 1e-6);
  EXPECT_EQ(waves.rest(kStart + 1s, 0, two), 0ms);
}

TEST(Waves, EarnNoCreditAndNoEndlessDebt) {
  const BlockLimit two = after_quick_rounds(100, 1024);
  Waves waves;
  EXPECT_EQ(waves.rest(kStart, 2, two), 0ms);
  EXPECT_EQ(waves.rest(kStart + 1min, 0, two), 0ms);
  EXPECT_EQ(waves.rest(kStart + 2min, 20, two), 0ms);
  EXPECT_EQ(waves.rest(kStart + 3min, 0, two), 2s);
}

TEST(Waves, AWaveThatEndsAmongLargeBlocksCostsTheNextBurstNothing) {
  BlockLimit limit = after_quick_rounds(100, 1024);
  Waves waves;
  EXPECT_EQ(waves.rest(kStart, 20, limit), 0ms);
  limit.note_offer(kStart + 50ms, kLarge, 1024, 1);
  EXPECT_EQ(waves.rest(kStart + 100ms, 0, limit), 0ms);
  limit.note_offer(kStart + 30s, kSmall, 1024, 1);
  ASSERT_GT(limit.wave(), 0U);
  EXPECT_EQ(waves.rest(kStart + 30s, 0, limit), 0ms);
}

TEST(Waves, TimeWithoutWavesEarnsNoRest) {
  BlockLimit limit = after_quick_rounds(100, 1024, kLarge);
  Waves waves;
  EXPECT_EQ(waves.rest(kStart, 20, limit), 0ms);
  limit.note_offer(kStart + 200ms, kSmall, 1024, 1);
  EXPECT_EQ(waves.rest(kStart + 200ms, 0, limit), 0ms);
}

}  // namespace
}  // namespace tp
