// Repair in a burst that presses on the helpers.
#include <gtest/gtest-spi.h>

#include "publish/holder_pool.hpp"

namespace tp::testing {
namespace {

constexpr size_t kBytes = 20'000;
constexpr size_t kStripes = 150;

// Helper 3 has the parities of stripes on 0, 1 and 2.
class RepairInABurst : public ::testing::Test {
 protected:
  RepairInABurst() {
    for (Holder& holder : pool.holders) holder.intake_is_busy = true;
    for (size_t i = 0; i < kStripes; ++i) pool.save_stripe({0, 1, 2}, 3, kBytes);
    pool.step.step = 1;
    for (const size_t number : {3, 4}) pool.holders[number].site.link_bytes_per_second = 2e6;
    burst(500ms);
  }

  // A megabyte a second for that helper, which is half of its link.
  void burst(Duration time) {
    for (; time > 0s; time -= 40ms) pool.save(3, 4, 2 * kBytes);
  }

  HolderPool pool{"abcdef"};
};

TEST_F(RepairInABurst, ItGoesOnAtATenthOfTheNewBytesAndEndsSoonAfter) {
  pool.destroy(0);
  burst(6s);  // 6 MB, and a rebuilt record costs 60 KB.
  EXPECT_THAT(pool.count("record_rebuilt"), ::testing::AllOf(::testing::Ge(8), ::testing::Le(16)));
  pool.wait(6s);
  EXPECT_EQ(pool.holders[3].depot.exposure().bytes, 0);
}

TEST_F(RepairInABurst, ALoadThatNeverPausesHoldsItUpForTenSecondsAtMost) {
  pool.destroy(0);
  burst(16s);
  EXPECT_EQ(pool.holders[3].depot.exposure().bytes, 0);
}

TEST_F(RepairInABurst, ItDoesNotYieldWhileTheStoreFails) {
  pool.break_store();
  pool.flush(3);
  pool.destroy(0);
  burst(7s);
  EXPECT_EQ(pool.holders[3].depot.exposure().bytes, 0);
}

TEST_F(RepairInABurst, RecordsThatAreStoredMeanwhileAreStillLentToIt) {
  pool.destroy(0);
  burst(2s);
  pool.step.step = 0;
  for (const size_t number : {1, 2}) pool.flush(number);
  pool.step.step = 1;
  burst(1s);
  ASSERT_LT(pool.holders[1].depot.holdings().of({pool.step.run, 0}).size(), kStripes);
  pool.hang_store();
  pool.wait(6s);
  EXPECT_GE(pool.count("record_rebuilt"), kStripes);
  EXPECT_EQ(pool.count("stripe_copied"), 0);
  pool.wait(15s);
  EXPECT_LT(pool.holders[1].disk.held().size(), kStripes);
}

// The first helper held what a link copies in 1.5 s, so the second may go 2 s and three times that later.
size_t lost_to_a_second_loss_in_a_burst(bool is_pressed) {
  HolderPool pool("abcdef");
  for (Holder& holder : pool.holders) holder.intake_is_busy = true;
  pool.hang_store();
  for (int i = 0; i < 150; ++i) pool.save(0, 3, kBytes);
  for (Holder& holder : pool.holders) {
    holder.intake_is_busy = is_pressed;
    holder.site.link_bytes_per_second = 2e6;
  }
  const auto burst = [&](Duration time) {
    for (; time > 0s; time -= 40ms) pool.save(3, 4, 2 * kBytes);
  };
  burst(500ms);
  pool.destroy(0);
  burst(7s);
  pool.destroy(3);
  for (Holder& holder : pool.holders) holder.intake_is_busy = false;
  return pool.lost().size();
}

TEST(Repair, HelpersMayBeLostInTurnBesideNewBlocksWhileTheStoreHangs) {
  EXPECT_EQ(lost_to_a_second_loss_in_a_burst(false), 0);
}

// A known issue: journal/bugs/repair-yields-past-its-promise.md.
TEST(Repair, ExpectedFailureHelpersMayBeLostInTurnInABurstWhileTheStoreHangs) {
  const size_t lost = lost_to_a_second_loss_in_a_burst(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "lost");
}

// The answers take 5 s on the one link, and each may take 2 s.
TEST(Repair, FetchesThatQueueOnALinkAreNotTakenForSilence) {
  HolderPool pool("abcde");
  for (int i = 0; i < 16; ++i) pool.save_stripe({0, 1}, 2, 100'000);
  pool.hang_store();
  pool.holders[1].site.link_bytes_per_second = 320e3;
  pool.destroy(0);
  pool.wait(8s);
  EXPECT_EQ(pool.count("record_rebuilt"), 16);
  EXPECT_EQ(pool.count("stripe_copied"), 0);
}

}  // namespace
}  // namespace tp::testing
