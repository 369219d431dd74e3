#include "stage/block_limit.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

constexpr Instant kStart = Instant() + 1h;

BlockLimit after_rounds(size_t helpers_on_machine, int rounds, Duration took, bool offers_wait = true) {
  BlockLimit limit;
  limit.note_offer(kStart - rounds * took, helpers_on_machine);
  for (int left = rounds; left > 0; --left)
    limit.note_round(kStart - left * took, kStart - (left - 1) * took, offers_wait);
  return limit;
}

TEST(BlockLimit, FallsOnceForEachRoundOfDelayAndRecovers) {
  BlockLimit limit = after_rounds(1, 20, 1ms);
  ASSERT_EQ(limit.blocks(kStart), 24U);
  for (int i = 0; i < 20; ++i) limit.note_round(kStart, kStart + 200ms, true);
  EXPECT_EQ(limit.blocks(kStart + 1s), 16U);
  for (int i = 0; i < 200; ++i) limit.note_round(kStart + 1s, kStart + 1001ms, true);
  EXPECT_EQ(limit.blocks(kStart + 2s), 26U);  // By one block for each round of them all.
  limit.note_round(kStart + 2s, kStart + 3s, true);
  EXPECT_EQ(limit.blocks(kStart + 3s), 10U);
}

TEST(BlockLimit, StartsEachBurstLowAndDoublesWithEachQuickRound) {
  BlockLimit limit = after_rounds(8, 4, 1ms);
  limit.note_offer(kStart + 100ms, 8);
  EXPECT_EQ(limit.blocks(kStart + 100ms), 8U);
  limit.note_offer(kStart + 10s, 8);
  EXPECT_EQ(limit.blocks(kStart + 10s), 4U);
}

TEST(BlockLimit, GrowsOnlyWhileItHoldsOffersBack) {
  EXPECT_EQ(after_rounds(1, 100, 1ms, false).blocks(kStart), 4U);
}

TEST(BlockLimit, ManyHelpersOfOneMachineStartLowerAndGrowMoreSlowly) {
  EXPECT_EQ(after_rounds(128, 0, 1ms).blocks(kStart), 1U);
  EXPECT_EQ(after_rounds(128, 4, 1ms).blocks(kStart), 2U);
}

TEST(BlockLimit, OnlyManyHelpersOfOneMachineEverRest) {
  EXPECT_EQ(after_rounds(8, 20, 200ms).blocks(kStart), 1U);
  const BlockLimit crowded = after_rounds(128, 20, 200ms);
  EXPECT_EQ(crowded.blocks(kStart + 599ms), 0U);
  EXPECT_EQ(crowded.blocks(kStart + 601ms), 1U);
  EXPECT_EQ(after_rounds(128, 20, 5s).rests_until(), kStart + 750ms);
}

}  // namespace
}  // namespace tp
