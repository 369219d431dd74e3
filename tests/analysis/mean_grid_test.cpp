#include "common/analysis/pictures/mean_grid.hpp"

#include <gtest/gtest.h>

#include "common/analysis/packed.hpp"

namespace tp::analysis {
namespace {

// It would count as having no bins, and yet be walked over.
TEST(MeanGrid, RefusesAPieceWithAnEmptyStack) {
  MeanGrid grid({.shape = {4, 4, 4}}, {}, {{{}, {4, 4, 4}}, {1, 1, 1}});
  std::vector<std::string> arrays;
  grid.pack(arrays);
  const auto all = std::span(arrays).first<MeanGrid::kPackedArrays>();
  ASSERT_TRUE(grid.merge(all));
  arrays[0] = pack_array(std::vector{Box::of({}, {0, 1, 4, 4, 4})});
  EXPECT_FALSE(grid.merge(all));
}

}  // namespace
}  // namespace tp::analysis
