#include "helper/hold/write_cost.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tp {
namespace {

// The share of so many samples in which a helper writes, if it always has something to write.
double share_of_writing(WriteCost& cost, int samples, const std::function<double(bool)>& rate) {
  int writing = 0;
  for (int i = 0; i < samples; ++i) {
    const bool writes = cost.allows_writes();
    writing += writes ? 1 : 0;
    cost.note(rate(writes), writes);
  }
  return 1.0 * writing / samples;
}

double duplex(bool /*writes*/) { return 1e9; }
double shared(bool writes) { return writes ? 0.9e9 : 1e9; }

TEST(WriteCost, WritesGoOnWhereTheyDoNotSlowIntake) {
  WriteCost cost;
  EXPECT_FALSE(cost.allows_writes());
  EXPECT_GT(share_of_writing(cost, 60, duplex), 0.9);
}

TEST(WriteCost, WritesThatSlowIntakeGetOnlyATrial) {
  WriteCost cost;
  EXPECT_LT(share_of_writing(cost, 60, shared), 0.1);
  EXPECT_LT(share_of_writing(cost, 2000, shared), 0.03);
}

TEST(WriteCost, TheVerdictFollowsALinkThatChanges) {
  WriteCost cost;
  share_of_writing(cost, 500, shared);
  EXPECT_GT(share_of_writing(cost, 1000, duplex), 0.75);
  EXPECT_LT(share_of_writing(cost, 1000, shared), 0.1);
}

TEST(WriteCost, ScatterIsSeldomTakenForACost) {
  std::mt19937 random(1);
  double share = 0;
  for (int helper = 0; helper < 100; ++helper) {
    WriteCost cost;
    share += share_of_writing(cost, 60, [&](bool /*writes*/) { return 1e6 * (random() % 100); }) / 100;
  }
  EXPECT_GT(share, 0.8);
}

}  // namespace
}  // namespace tp
