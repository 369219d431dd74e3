#include "format/expect.hpp"
#include "format/samples.hpp"
#include "format/uneven_boxes.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TilingFault fault_in(const std::optional<TilingFault>& found) { return found.value_or(TilingFault{"none"}); }

TEST(Tiling, NamesAnOverlapInTheFieldsOwnTerms) {
  Manifest manifest = sample_manifest();
  EXPECT_FALSE(check_tiling(sample_declaration(), manifest));
  manifest.fields[1].blocks[0].box.extent[2] = 3;
  const TilingFault fault = fault_in(check_tiling(sample_declaration(), manifest));
  EXPECT_EQ(fault.message, "field 'wall': blocks 0 and 1 overlap at start (0, 2), shape (4, 1)");
  EXPECT_THAT(fault.slots, ElementsAre(2, 3));
}

TEST(Tiling, NamesAHoleAndItsNeighbours) {
  const std::vector<Box> boxes{{{0, 0, 0}, {2, 4, 4}}, {{2, 0, 0}, {1, 4, 4}}, {{5, 0, 0}, {3, 4, 4}}};
  const TilingFault fault = fault_in(tiling_of({8, 4, 4}, boxes, false));
  EXPECT_THAT(fault.message, HasSubstr("start (3, 0, 0), shape (2, 4, 4) (32 of 128 cells"));
  EXPECT_THAT(fault.slots, ElementsAre(1, 2));
  EXPECT_FALSE(tiling_of({8, 4, 4}, boxes, true));
}

TEST(Tiling, BlamesAllBlocksIfAllAreEmpty) {
  EXPECT_THAT(fault_in(tiling_of({2, 2, 2}, {Box(), Box()}, false)).slots, ElementsAre(0, 1));
}

// A shifted box keeps the total of cells right, so counting alone would not see it.
TEST(Tiling, AgreesWithComparingEveryPair) {
  std::mt19937_64 random(1);
  const Extent shape{7, 9, 8};
  std::array<int, 3> seen{};
  for (int round = 0; round < 5000; ++round) {
    std::vector<Box> boxes;
    cut_unevenly({.extent = shape}, 1 + random() % 60, random, boxes);
    Box& changed = boxes[random() % boxes.size()];
    const size_t axis = random() % 3;
    if (round % 3 == 0) changed.start[axis] = random() % (shape[axis] - changed.extent[axis] + 1);
    if (round % 3 == 1) changed.extent[axis] = random() % (shape[axis] - changed.start[axis] + 1);
    std::vector<Slot> overlapping;
    uint64_t cells = 0;
    for (const Box& box : boxes) {
      cells += box.cells();
      const auto meets = [&](const Box& other) {
        return &other != &box && intersect(box, other).cells() > 0;
      };
      if (std::ranges::any_of(boxes, meets)) overlapping.push_back(&box - boxes.data());
    }
    const bool sound = overlapping.empty() && cells == cells_in(shape);
    ++seen[sound ? 0 : overlapping.empty() ? 1 : 2];
    ASSERT_EQ(tiling_of(shape, boxes, false).has_value(), !sound) << round;
    ASSERT_EQ(fault_in(tiling_of(shape, boxes, true)).slots, overlapping) << round;
  }
  EXPECT_THAT(seen, testing::Each(testing::Gt(100)));
}

TEST(Tiling, FindsOneMissingLayerAmongTheMostBlocks) {
  std::mt19937_64 random(2);
  const Extent shape{1 << 18, 1 << 18, 1 << 18};
  std::vector<Box> boxes;
  cut_unevenly({.extent = shape}, kMaxBlocksPerStep, random, boxes);
  EXPECT_FALSE(tiling_of(shape, boxes, false));
  ASSERT_GT(boxes[1234].cells(), 0);
  --boxes[1234].extent[1];
  EXPECT_THAT(fault_in(tiling_of(shape, boxes, false)).slots, testing::Contains(1234));
}

TEST(Tiling, ReportsEveryOneOfManyIdenticalBoxes) {
  const std::vector<Box> boxes(100'000, Box{.extent = {2, 2, 2}});
  const TilingFault fault = fault_in(tiling_of({2, 2, 2}, boxes, false));
  EXPECT_EQ(fault.slots.size(), boxes.size());
  EXPECT_LT(fault.message.size(), 300);
}

}  // namespace
}  // namespace tp
