#include "hold/reserve.hpp"

#include <gtest/gtest.h>

#include "format/layout.hpp"
#include "store/fixtures.hpp"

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

uint64_t reserved_for(const LaterPack& later) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch.path));
  const StepName step{{"jet", "r"}, 0};
  must(fill_reserve(*store, step, later, 0, 1));
  uint64_t bytes = 0;
  for (const StoreEntry& file : must(store->list(layout::step_folder(step.run, 0)))) bytes += file.size;
  return bytes;
}

TEST(Reserve, BlocksThatLaterStepsLackTooGetRoom) {
  EXPECT_EQ(reserved_for({.step = 2, .bytes = 1000, .present = 0.25, .raw_step_bytes = 1e6}), 6000);
  EXPECT_EQ(reserved_for({.step = 2, .bytes = 1000, .present = 0.25, .raw_step_bytes = 2000}), 3000);
}

TEST(Reserve, OneBlockThatIsAheadDoesNotReserveARawStep) {
  EXPECT_LE(reserved_for({.step = 50, .bytes = 1000, .present = 0.001, .raw_step_bytes = 1e6}), 12000);
}

}  // namespace
}  // namespace tp
