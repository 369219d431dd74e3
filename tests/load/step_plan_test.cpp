#include "operator/load/step_plan.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tp::load {
namespace {

TEST(StepPlan, DealsEachBoxOfALevelOnceAndUnevenly) {
  for (const uint32_t writers : {1, 2, 3, 4, 7, 60}) {
    const Workload amr{.run = "1", .ranks = writers, .load = LoadKind::kAmr};
    ASSERT_TRUE(check_workload(amr));
    for (uint32_t level = 0; level < kAmrLevels; ++level) {
      std::set<Extent> corners;
      uint32_t idle = 0;
      for (uint32_t writer = 0; writer < writers; ++writer) {
        idle += planned_size(amr, {0, writer}, 5).arrays == 0 ? 1 : 0;
        for (const Box& box : planned_boxes(amr, {0, writer}, 5, level)) {
          EXPECT_TRUE(corners.insert(box.start).second);
          EXPECT_TRUE(level < 2 || writer == 0);
        }
      }
      EXPECT_EQ(corners.size(), amr.boxes * (level < 2 ? writers : 1));
      EXPECT_EQ(idle, writers / 4);
    }
  }
}

TEST(StepPlan, AWritersShareChangesFromStepToStep) {
  for (const LoadKind kind : {LoadKind::kAmr, LoadKind::kParticles}) {
    std::set<uint64_t> sizes;
    for (StepIndex step = 0; step < 40; ++step)
      sizes.insert(planned_size({.load = kind, .rows = 100}, {0, 3}, step).raw_bytes);
    EXPECT_GT(sizes.size(), 2);
    EXPECT_TRUE(sizes.contains(0));
  }
}

}  // namespace
}  // namespace tp::load
