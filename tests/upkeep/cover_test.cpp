#include "helper/upkeep/cover.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tp::upkeep {
namespace {

Result<std::vector<Box>> cover_of(const std::vector<std::vector<Box>>& steps) {
  size_t extra = 0;
  Cover cover(extra);
  for (const std::vector<Box>& boxes : steps) {
    if (const Result<> added = cover.add_step(boxes); !added) return fail(added.error());
  }
  return cover.finish();
}

// As many rows in one step as columns in the next.
std::vector<std::vector<Box>> lattice(uint64_t lines, uint64_t apart) {
  std::vector<std::vector<Box>> steps(2);
  for (uint64_t line = 0; line < lines; ++line) {
    steps[0].push_back({{0, line * apart, 0}, {1, 1, lines * apart}});
    steps[1].push_back({{0, 0, line * apart}, {1, lines * apart, 1}});
  }
  return steps;
}

TEST(Cover, HasEachCellOfAnyStepOnce) {
  const Box domain = Box::of({}, {4, 4, 8, 8, 8});
  const auto paint = [&](const std::vector<Box>& boxes, std::vector<int>& cells) {
    for (const Box& box : boxes) {
      for_each_row(box, [&](const Point& row) {
        for (uint64_t at = 0; at < box.extent[2]; ++at) ++cells[domain.position_of(row) + at];
      });
    }
  };
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<std::vector<Box>> steps(1 + random() % 5, std::vector<Box>(random() % 6));
    std::vector<int> sent(domain.cells());
    for (std::vector<Box>& boxes : steps) {
      for (Box& box : boxes) {
        Point first = domain.lengths();
        Point lengths = first;
        for (size_t axis = 0; axis < kMaxAxes; ++axis) {
          first[axis] = random() % lengths[axis];
          lengths[axis] = 1 + random() % (lengths[axis] - first[axis]);
        }
        box = Box::of(first, lengths);
      }
      paint(boxes, sent);
    }
    for (int& count : sent) count = std::min(count, 1);
    std::vector<int> covered(domain.cells());
    paint(cover_of(steps).value(), covered);
    ASSERT_EQ(covered, sent) << seed;
  }
}

TEST(Cover, OfARowAndAColumnIsTwoBoxes) { EXPECT_EQ(cover_of(lattice(1, 1 << 24)).value().size(), 2); }

TEST(Cover, FillsSmallHolesRatherThanHaveTooManyBoxes) {
  EXPECT_LT(cover_of(lattice(1000, 2)).value().size(), 10);
}

TEST(Cover, IsRefusedPastItsLimit) { EXPECT_FALSE(cover_of(lattice(800, 10'000))); }

}  // namespace
}  // namespace tp::upkeep
