// Small blocks that come one by one share pieces, and no step ends later for it.
#include "rank/uplink/arrivals.hpp"

#include <gtest/gtest.h>

#include "counted_job.hpp"

namespace tp::testing {
namespace {

TEST(Arrivals, ACrowdsBlocksSharePiecesAndItsLastRankDoesNotWait) {
  constexpr uint32_t kRanks = 128;
  CountedPool pool(16);
  CountedJobs jobs(pool);
  jobs.launch({{.ranks = kRanks, .send_gap = 15ms}});
  pool.take_costs();
  jobs.send_step();
  const Costs costs = pool.take_costs();
  EXPECT_LE(costs.of<OfferPiece>().requests, kCopies * kRanks / 4);
  EXPECT_LE(costs.of<PrepareBlocks>().requests, kRanks / 4);
  EXPECT_LT(jobs.jobs.front().last_rank_stall, kQueueSlack);
  EXPECT_LT(jobs.jobs.front().worst_stall, kLongestHold + kQueueSlack);
}

TEST(Arrivals, OnlyTheMiddleOfACrowdWaits) {
  const RunId run{"jet", "0"};
  Arrivals arrivals;
  const auto wait = [&](StepIndex step, Duration at) {
    return arrivals.note_first_block({run, step}, Instant() + at);
  };
  for (size_t rank = 1; rank < Arrivals::kLeastCrowd; ++rank) arrivals.add_rank(run);
  EXPECT_EQ(wait(0, 0s), 0ms);
  EXPECT_EQ(wait(0, 1s), 0ms) << "too few ranks";
  arrivals.add_rank(run);
  EXPECT_EQ(wait(1, 2s), 0ms) << "the first";
  EXPECT_EQ(wait(1, 2002ms), 1ms);
  EXPECT_EQ(wait(0, 3s), 0ms) << "one that is behind";
  for (size_t rank = 3; rank < Arrivals::kLeastCrowd; ++rank) EXPECT_EQ(wait(1, 4s), kLongestHold);
  EXPECT_EQ(wait(1, 5s), 0ms) << "the last";
}

}  // namespace
}  // namespace tp::testing
