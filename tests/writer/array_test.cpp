#include "rank/writer/array.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstring>
#include <numeric>
#include <random>

namespace tp {
namespace {

// A view with its axes in any order in memory, each perhaps padded, reversed or skipping cells.
ArrayView random_view(std::mt19937& random, std::vector<std::byte>& memory) {
  constexpr std::array<uint64_t, 9> kSizes{1, 2, 3, 7, 8, 16, 37, 130, 300};
  constexpr std::array kTypes{Dtype::kFloat32, Dtype::kFloat64, Dtype::kUint8, Dtype::kInt16};
  const Dtype scalar = kTypes[random() % kTypes.size()];
  ArrayView view{.dtype = with_components(scalar, random() % 2 == 0 ? 1 : 2 + random() % 2)};
  const bool planar = random() % 3 == 0;
  do {
    for (uint64_t& size : view.extent) size = kSizes[random() % kSizes.size()];
  } while (cells_in(view.extent) > 200'000);
  std::array<size_t, 3> order{0, 1, 2};
  std::ranges::shuffle(order, random);
  auto stride = static_cast<int64_t>(size_of(planar ? scalar : view.dtype) * (random() % 5 == 0 ? 3 : 1));
  auto first = static_cast<int64_t>(random() % 8);
  for (const size_t axis : order) {
    const auto size = static_cast<int64_t>(view.extent[axis]);
    const bool reversed = random() % 5 == 0;
    view.strides[axis] = random() % 20 == 0 ? 0 : stride * (reversed ? -1 : 1);
    if (reversed) first += (size - 1) * stride;
    stride *= size + static_cast<int64_t>(random() % 2 * 2);
  }
  if (planar) view.component_stride = stride;
  memory.resize(stride + view.component_stride * (components_of(view.dtype) - 1) + 8);
  for (std::byte& byte : memory) byte = static_cast<std::byte>(random());
  view.data = memory.data() + first;
  return view;
}

std::vector<std::byte> cell_by_cell(const ArrayView& view) {
  std::vector<std::byte> values;
  const auto size = static_cast<int64_t>(size_of(scalar_of(view.dtype)));
  const int64_t gap = view.component_stride == 0 ? size : view.component_stride;
  for (int64_t i = 0; i < static_cast<int64_t>(view.extent[0]); ++i) {
    for (int64_t j = 0; j < static_cast<int64_t>(view.extent[1]); ++j) {
      for (int64_t k = 0; k < static_cast<int64_t>(view.extent[2]); ++k) {
        const std::byte* cell = view.data + i * view.strides[0] + j * view.strides[1] + k * view.strides[2];
        for (size_t left = components_of(view.dtype); left > 0; --left, cell += gap) {
          values.insert(values.end(), cell, cell + size);
        }
      }
    }
  }
  return values;
}

TEST(Array, AnyLayoutIsCopiedExactlyOnEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (unsigned seed = 0; seed < 400; ++seed) {
      SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", seed " << seed);
      std::mt19937 random(seed);
      std::vector<std::byte> memory;
      const ArrayView view = random_view(random, memory);
      const std::vector<std::byte> expected = cell_by_cell(view);
      std::vector<std::byte> copy(view.size_bytes());
      ASSERT_TRUE(copy_in_c_order(view, copy.data()).in_c_order());
      ASSERT_TRUE(copy == expected);
      ASSERT_TRUE(cell_by_cell(copy_in_own_order(view, copy.data())) == expected);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Array, CopiesThatBypassTheCacheAreExact) {
  constexpr int64_t kSide = 132;
  std::vector<uint32_t> memory(kSide * kSide * kSide);
  std::iota(memory.begin(), memory.end(), 0);
  const std::byte* first = std::as_bytes(std::span(memory)).data() + 4;
  const Strides rows{4 * kSide * kSide, 4 * kSide, 4};
  for (const ArrayView& view : {ArrayView{first, Dtype::kFloat32, {131, kSide, kSide}, rows},
                                ArrayView{first, Dtype::kFloat32, {130, 129, 128}, rows},
                                ArrayView{first, Dtype::kFloat32, {131, 130, 129}, {4, rows[1], rows[0]}}}) {
    const std::vector<std::byte> expected = cell_by_cell(view);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      std::vector<std::byte> copy(view.size_bytes());
      copy_in_c_order(view, copy.data());
      EXPECT_TRUE(copy == expected) << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(Array, StridesOfSingleCellAxesAndEmptyArraysDoNotMatter) {
  EXPECT_TRUE((ArrayView{nullptr, Dtype::kFloat32, {1, 5, 1}, {-7, 4, 99}}.in_c_order()));
  EXPECT_TRUE((ArrayView{nullptr, Dtype::kFloat32, {4, 0, 4}, {4, 4, 64}}.in_c_order()));
  EXPECT_FALSE((ArrayView{nullptr, Dtype::kFloat32, {1, 5, 2}, {0, 4, 20}}.in_c_order()));
}

}  // namespace
}  // namespace tp
