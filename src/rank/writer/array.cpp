#include "rank/writer/array.hpp"

#include <cstdlib>
#include <cstring>

#include "rank/writer/simd_copy.hpp"

namespace tp {
namespace {

// The same cells in the same order, with the longest rows possible: axes of one cell are dropped, and an axis
// that continues the next one is joined to it.
ArrayView with_long_rows(const ArrayView& array) {
  const auto cell = static_cast<int64_t>(size_of(array.dtype));
  ArrayView joined{array.data, array.dtype, {1, 1, 1}, {0, 0, cell}, array.component_stride};
  size_t last = 2;
  for (const size_t axis : {2, 1, 0}) {
    if (array.extent[axis] == 1) continue;
    const auto length = static_cast<int64_t>(joined.extent[last]);
    if (length > 1 && array.strides[axis] != length * joined.strides[last]) --last;
    if (joined.extent[last] == 1) joined.strides[last] = array.strides[axis];
    joined.extent[last] *= array.extent[axis];
  }
  return joined;
}

template <int64_t kValueBytes>
void copy_rows(const ArrayView& source, std::byte* target) {
  const auto [planes, rows, cells] = source.extent;
  const auto [plane_stride, row_stride, cell_stride] = source.strides;
  const auto cell_bytes = static_cast<int64_t>(size_of(source.dtype));
  const int64_t component_stride = source.interleaved() ? kValueBytes : source.component_stride;
  const bool contiguous = cell_stride == cell_bytes && component_stride == kValueBytes;
  for (int64_t plane = 0; plane < static_cast<int64_t>(planes); ++plane) {
    for (int64_t row = 0; row < static_cast<int64_t>(rows); ++row, target += cells * cell_bytes) {
      const std::byte* first = source.data + plane * plane_stride + row * row_stride;
      if (contiguous) {
        std::memcpy(target, first, cells * cell_bytes);
        continue;
      }
      for (int64_t component = 0; component < cell_bytes / kValueBytes; ++component) {
        const std::byte* from = first + component * component_stride;
        std::byte* to = target + component * kValueBytes;
#pragma GCC unroll 4
        for (int64_t cell = 0; cell < static_cast<int64_t>(cells); ++cell) {
          std::memcpy(to + cell * cell_bytes, from + cell * cell_stride, kValueBytes);
        }
      }
    }
  }
}

void copy_cells(const ArrayView& source, std::byte* target) {
  const auto cell = static_cast<int64_t>(size_of(source.dtype));
  const bool tiles_fit = source.interleaved() && (cell == 4 || cell == 8);
  for (const size_t axis : {1, 0}) {
    if (tiles_fit && source.strides[2] != cell && source.strides[axis] == cell)
      return transpose(source, axis, target);
  }
  // Streaming pays only where it fills whole cache lines, or nearly.
  const size_t row_bytes = source.extent[2] * cell;
  const bool whole_lines = row_bytes % 64 == 0 || row_bytes >= 4096;
  if (source.interleaved() && source.strides[2] == cell && whole_lines &&
      source.size_bytes() >= kLeastStreamedBytes) {
    return stream_rows(source, target);
  }
  with_scalar(source.dtype, [&](auto zero) {
    if (is_complex(source.dtype)) return copy_rows<2 * sizeof zero>(source, target);
    copy_rows<sizeof zero>(source, target);
  });
}

Box box_of(const ArrayView& array) { return {.extent = array.extent, .stack = {.extent = array.stack}}; }

}  // namespace

ArrayView ArrayView::part(const Box& box) const {
  ArrayView cells = *this;
  cells.extent = box.extent;
  cells.stack = box.stack.extent;
  for (size_t axis = 0; axis < 3; ++axis) cells.data += static_cast<int64_t>(box.start[axis]) * strides[axis];
  for (size_t axis = 0; axis < kStackAxes; ++axis) cells.data += box.stack.start[axis] * stack_strides[axis];
  return cells;
}

bool ArrayView::interleaved() const {
  return values_in(dtype) == 1 || component_stride == 0 ||
         component_stride == static_cast<int64_t>(size_of(with_values(dtype, 1)));
}

bool ArrayView::in_c_order() const {
  if (!interleaved()) return size_bytes() == 0;
  const ArrayView expected = c_order_view(data, dtype, box_of(*this));
  for (size_t axis = 0; axis < kStackAxes; ++axis) {
    if (stack[axis] > 1 && stack_strides[axis] != expected.stack_strides[axis]) return size_bytes() == 0;
  }
  for (size_t axis = 0; axis < 3; ++axis) {
    if (extent[axis] > 1 && strides[axis] != expected.strides[axis]) return size_bytes() == 0;
  }
  return true;
}

Strides c_order_strides(const Extent& extent, Dtype dtype) {
  const size_t cell = size_of(dtype);
  return {static_cast<int64_t>(extent[1] * extent[2] * cell), static_cast<int64_t>(extent[2] * cell),
          static_cast<int64_t>(cell)};
}

ArrayView c_order_view(const std::byte* data, Dtype dtype, const Box& box) {
  const uint64_t grid = cells_in(box.extent) * size_of(dtype);
  return {.data = data,
          .dtype = dtype,
          .extent = box.extent,
          .strides = c_order_strides(box.extent, dtype),
          .stack = box.stack.extent,
          .stack_strides = {static_cast<int64_t>(grid * box.stack.extent[1]), static_cast<int64_t>(grid)}};
}

ArrayView copy_in_c_order(const ArrayView& source, std::byte* target) {
  const ArrayView copy = c_order_view(target, source.dtype, box_of(source));
  if (source.size_bytes() == 0) return copy;
  for_each_row({.extent = {1, 1, 1}, .stack = {.extent = source.stack}}, [&](const Point& grid) {
    const auto [planes, rows, cells] = source.extent;
    copy_cells(with_long_rows(source.part(Box::of(grid, {1, 1, planes, rows, cells}))), target);
    target += copy.stack_strides[1];
  });
  return copy;
}

ArrayView copy_in_own_order(const ArrayView& source, std::byte* target) {
  std::array<size_t, 3> order{0, 1, 2};
  std::ranges::sort(order, {}, [&](size_t axis) { return std::pair(-std::abs(source.strides[axis]), axis); });
  ArrayView sorted = source;
  for (size_t place = 0; place < 3; ++place) {
    sorted.extent[place] = source.extent[order[place]];
    sorted.strides[place] = source.strides[order[place]];
  }
  ArrayView copy = copy_in_c_order(sorted, target);
  const Strides packed = copy.strides;
  copy.extent = source.extent;
  for (size_t place = 0; place < 3; ++place) copy.strides[order[place]] = packed[place];
  return copy;
}

}  // namespace tp
