#include "helper/hold/repair_room.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

TEST(RepairRoom, ALostDomainNeedsMoreThanItsMeanShare) {
  EXPECT_DOUBLE_EQ(share_for_repairs({1, 1, 1}, 1), 1.0 / 3);
  EXPECT_GT(share_for_repairs({3, 3, 3}, 1), 0.38);
}

}  // namespace
}  // namespace tp
