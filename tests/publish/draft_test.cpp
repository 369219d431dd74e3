#include "helper/publish/draft.hpp"

#include <gtest/gtest.h>

#include "common/format/missing_value.hpp"

namespace tp::testing {
namespace {

// Of a block of the cells 280, 281 and 284, whose statistics count all three.
bool is_counted_again(RunUid uid, double mark) {
  const FieldSpec field = with_missing_value(
      {.name = "t", .shape = {1, 1, 3}, .dtype = Dtype::kFloat32, .blocks = 1}, {.reals = {mark}});
  const Declaration declaration = normalize({{"sim", "0", uid}, 0, 1, {field}}).value();
  const std::array<float, 3> cells{280, 281, 284};
  PackedRecord record{"a.pack"};
  record.entry.header.box = Box{{0, 0, 0}, {1, 1, 3}};
  record.entry.header.stats =
      encode_chunk({.dtype = Dtype::kFloat32}, {1, 1, 3}, std::as_bytes(std::span(cells))).stats;
  const StepDraft draft = draft_blocks(declaration, 0, {&record, 1});
  return std::ranges::any_of(draft.index.described.fields, &FieldSpec::recount);
}

TEST(Drafting, BlocksOfAnEarlierReleaseAreCountedAgainIfTheyMayHaveCountedTheMissingValue) {
  const RunUid earlier = RunUid::of_earlier_release(7);
  EXPECT_TRUE(is_counted_again(earlier, 284));
  EXPECT_TRUE(is_counted_again(earlier, 281));
  EXPECT_FALSE(is_counted_again(earlier, 1e20));
  EXPECT_FALSE(is_counted_again(RunUid{7}, 281));
}

}  // namespace
}  // namespace tp::testing
