// Evenly spaced cells of a field, as a slice with strides picks them.
#pragma once

#include "base/box.hpp"

namespace tp {

struct Selection {
  Extent start{};
  Extent count{};
  Extent stride{1, 1, 1};

  // False for a stride of zero, or a cell outside an array of `shape`. The calls below require true.
  [[nodiscard]] bool fits(const Extent& shape) const;
  // True if no cell between two selected ones is left out.
  [[nodiscard]] bool dense() const;
  // The selected cells that lie in `box`, as positions in the array of `count`.
  [[nodiscard]] Box positions_in(const Box& box) const;

  // Copies the selected cells of `source`, a C-order array of `box`, to their places in `selected`.
  void gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const;
};

// Sets every component of every cell of an array. The type must hold the value.
void fill_cells(Dtype dtype, double value, std::span<std::byte> values);

}  // namespace tp
