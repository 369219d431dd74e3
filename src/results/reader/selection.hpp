// Some cells of a field: along each axis evenly spaced ones, or those in a list or a mask.
#pragma once

#include <memory>

#include "results/reader/cell_mask.hpp"

namespace tp {

struct Slice {
  uint64_t start = 0;
  uint64_t count = 1;
  uint64_t stride = 1;
};

struct Selection {
  // Along the grid's axes.
  Extent start{};
  Extent count{};
  Extent stride{1, 1, 1};
  std::vector<uint32_t> components;  // Those to take of each cell, or empty for all.
  // Along the stack's.
  std::array<Slice, kStackAxes> outer{};
  // A list that is not empty takes the place of its axis's slice. It may have any order, and repeats.
  std::array<std::span<const uint64_t>, kMaxAxes> lists{};
  // The lists are equally long, and their n-th entries together are one place. Otherwise every mix is taken.
  bool paired = false;
  bool padded = false;  // Cells beyond the field's shape read as holes do.
  // It takes the place of its axes' slices, which must span it. It cannot go with lists.
  std::shared_ptr<const CellMask> mask;

  static Selection all_of(const Box& box);
  // Along one of the five axes.
  [[nodiscard]] Slice along(size_t axis) const;
  void set(size_t axis, const Slice& slice);
  // Of the array of the selected cells. A mask, or paired lists, take the first of their axes.
  [[nodiscard]] Point lengths() const;
  // From the slices' first cell, with their counts as its lengths.
  [[nodiscard]] Box packed() const;

  // False for a stride of zero, or a cell outside the field's domain. The calls below require true.
  [[nodiscard]] bool fits(const Box& domain) const;
  [[nodiscard]] bool slices_fit(const Box& domain) const;  // Along the axes that have no list.
  // True if no component, and no cell between two selected ones, is left out.
  [[nodiscard]] bool dense() const;
  // The type of the selected cells of a field of this type.
  [[nodiscard]] Dtype type_from(Dtype dtype) const {
    return components.empty() ? dtype : with_components(dtype, components.size());
  }
  // The slices' cells that lie in `box`, as positions in the array of `count`.
  [[nodiscard]] Box positions_in(const Box& box) const;

  // Copies the selected cells of `source`, a C-order array of `box`, to their places in `selected`.
  void gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const;
};

// The distance between neighbours along each axis of a C-order array.
inline Point pitches_of(const Point& lengths) {
  Point pitches = kOnes;
  for (size_t axis = kMaxAxes - 1; axis > 0; --axis) pitches[axis - 1] = pitches[axis] * lengths[axis];
  return pitches;
}

// Sets every component of every cell of an array. The type must hold the value.
void fill_cells(Dtype dtype, double value, std::span<std::byte> values);

}  // namespace tp
