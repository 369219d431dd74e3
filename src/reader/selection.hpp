// Evenly spaced cells of a field, as a slice with strides picks them.
#pragma once

#include <vector>

#include "base/box.hpp"

namespace tp {

struct Selection {
  Extent start{};
  Extent count{};
  Extent stride{1, 1, 1};
  std::vector<uint32_t> components;  // Those to take of each cell, or empty for all.

  // False for a stride of zero, or a cell outside an array of `shape`. The calls below require true.
  [[nodiscard]] bool fits(const Extent& shape) const;
  // True if no component, and no cell between two selected ones, is left out.
  [[nodiscard]] bool dense() const;
  // The type of the selected cells of a field of this type.
  [[nodiscard]] Dtype type_from(Dtype dtype) const {
    return components.empty() ? dtype : with_components(dtype, components.size());
  }
  // The selected cells that lie in `box`, as positions in the array of `count`.
  [[nodiscard]] Box positions_in(const Box& box) const;

  // Copies the selected cells of `source`, a C-order array of `box`, to their places in `selected`.
  void gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const;
};

// Sets every component of every cell of an array. The type must hold the value.
void fill_cells(Dtype dtype, double value, std::span<std::byte> values);

}  // namespace tp
