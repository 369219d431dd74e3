#include "operator/local/resize_plan.hpp"

#include <gmock/gmock.h>

namespace tp::local {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ResizePlan, TheHighestNumbersGo) {
  const ResizePlan plan = plan_resize({1, 2, 4, 7, 9}, {}, 3);
  EXPECT_THAT(plan.keep, ElementsAre(1, 2, 4));
  EXPECT_THAT(plan.drain, ElementsAre(7, 9));
}

TEST(ResizePlan, GrowingFillsGapsFirst) {
  const ResizePlan plan = plan_resize({1, 4, 9}, {}, 5);
  EXPECT_THAT(plan.keep, ElementsAre(1, 2, 3, 4, 9));
  EXPECT_THAT(plan.drain, IsEmpty());
}

TEST(ResizePlan, OneThatIsLeavingIsReplaced) {
  const ResizePlan plan = plan_resize({1, 2, 3}, {2}, 3);
  EXPECT_THAT(plan.keep, ElementsAre(1, 3, 4));
  EXPECT_THAT(plan.drain, ElementsAre(2));
}

TEST(ResizePlan, TheNumbersThatEveryTokenNamesComeBack) {
  EXPECT_THAT(plan_resize({1, 2, 3}, {1, 2, 3}, 3, 3).keep, ElementsAre(4, 5, 6));
  const ResizePlan plan = plan_resize({4, 5, 6}, {}, 4, 3);
  EXPECT_THAT(plan.keep, ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(plan.drain, ElementsAre(5, 6));
}

}  // namespace
}  // namespace tp::local
