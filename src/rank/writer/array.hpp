// Arrays as solvers hold them, and copies of them in the pool's C order.
#pragma once

#include <cstddef>

#include "common/base/box.hpp"

namespace tp {

// Bytes from a cell to the next along each axis. Any value will do, negative and zero too.
using Strides = std::array<int64_t, 3>;

struct ArrayView {
  const std::byte* data = nullptr;  // Cell (0, 0, 0). It need not be aligned.
  Dtype dtype = Dtype::kFloat32;
  Extent extent{};
  Strides strides{};
  int64_t component_stride = 0;  // Bytes from a cell's component to the next. Zero stands for adjacent.
  std::array<uint32_t, kStackAxes> stack{1, 1};  // Its lengths along the axes before the grid's.
  std::array<int64_t, kStackAxes> stack_strides{};

  [[nodiscard]] uint64_t grids() const { return uint64_t{stack[0]} * stack[1]; }
  [[nodiscard]] uint64_t cells() const { return grids() * cells_in(extent); }
  [[nodiscard]] size_t size_bytes() const { return cells() * size_of(dtype); }
  // The cells of a box, whose start counts from this array's first cell.
  [[nodiscard]] ArrayView part(const Box& box) const;
  // Whether each cell's components lie next to each other, in order.
  [[nodiscard]] bool interleaved() const;
  [[nodiscard]] bool in_c_order() const;
};

Strides c_order_strides(const Extent& extent, Dtype dtype);

// The C-order array of a box's cells.
ArrayView c_order_view(const std::byte* data, Dtype dtype, const Box& box);

// Both fill size_bytes() bytes at `target`, and return a view of the copy.
ArrayView copy_in_c_order(const ArrayView& source, std::byte* target);
// Closes the gaps but keeps the order that the axes have in memory, so it never has to transpose.
// It interleaves the components.
ArrayView copy_in_own_order(const ArrayView& source, std::byte* target);

}  // namespace tp
