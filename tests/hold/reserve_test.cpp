#include "hold/reserve.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

FieldSpec field_of(int cells, uint32_t blocks) {
  FieldSpec field{.shape = {1, 1, 1}, .blocks = blocks};
  field.shape[2] = cells;
  return field;
}

TEST(Reserve, EqualBlocksHaveEqualShares) {
  const Declaration run{.fields = {field_of(100, 10), field_of(100, 10)}};
  EXPECT_DOUBLE_EQ(largest_share(run, 1, 5), 0.25);
  EXPECT_DOUBLE_EQ(largest_share(run, 1, 20), 1);
  EXPECT_DOUBLE_EQ(largest_share(run, 1, 0), 1) << "nothing is known, so nothing is added";
}

TEST(Reserve, TheAbsentBlocksAreTakenForTheSmallest) {
  const Declaration run{.fields = {field_of(100, 100), field_of(900, 1)}};
  EXPECT_DOUBLE_EQ(largest_share(run, 1, 1), 0.9);
}

TEST(Reserve, AFieldThatIsNotDueIsNotAbsent) {
  Declaration run{.fields = {field_of(100, 10), field_of(900, 1)}};
  run.fields[1].is_static = true;
  EXPECT_DOUBLE_EQ(largest_share(run, 1, 10), 1);
}

}  // namespace
}  // namespace tp
