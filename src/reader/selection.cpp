#include "reader/selection.hpp"

#include <cstring>

namespace tp {
namespace {

// Calls `copy` with each selected cell's position in `box`, and that among the selected ones.
template <class Copy>
void for_each_cell(const Selection& cells, const Box& box, Copy copy) {
  const Box part = cells.positions_in(box);
  std::array<Slice, kMaxAxes> slices;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) slices[axis] = cells.along(axis);
  const Box selected = Box::of({}, cells.packed().lengths());
  const uint64_t row_stride = cells.stride[1] * box.extent[2];
  Box first_rows = part;
  first_rows.extent[1] = 1;
  for_each_row(first_rows, [=](const Point& row) {
    Point cell{};
    for (size_t axis = 0; axis < kMaxAxes; ++axis)
      cell[axis] = slices[axis].start + row[axis] * slices[axis].stride;
    uint64_t from = box.position_of(cell);
    uint64_t to = selected.position_of(row);
    // Copies, since to the compiler any byte that is written may be one of the captures.
    const auto [copy_cell, count, stride] = std::tuple(copy, part.extent[2], slices.back().stride);
    for (uint64_t j = 0; j < part.extent[1]; ++j, from += row_stride, to += selected.extent[2]) {
      for (uint64_t k = 0; k < count; ++k) copy_cell(from + k * stride, to + k);
    }
  });
}

template <class T>
void fill_with(T value, std::span<std::byte> values) {
  for (size_t at = 0; at < values.size(); at += sizeof(T)) std::memcpy(&values[at], &value, sizeof(T));
}

}  // namespace

Selection Selection::all_of(const Box& box) {
  Selection cells;
  for (size_t axis = 0; axis < kMaxAxes; ++axis) cells.set(axis, {box.first()[axis], box.lengths()[axis]});
  return cells;
}

Slice Selection::along(size_t axis) const {
  if (axis < kStackAxes) return outer[axis];
  return {start[axis - kStackAxes], count[axis - kStackAxes], stride[axis - kStackAxes]};
}

void Selection::set(size_t axis, const Slice& slice) {
  if (axis < kStackAxes) {
    outer[axis] = slice;
  } else {
    start[axis - kStackAxes] = slice.start;
    count[axis - kStackAxes] = slice.count;
    stride[axis - kStackAxes] = slice.stride;
  }
}

Box Selection::packed() const {
  return Box::of({outer[0].start, outer[1].start, start[0], start[1], start[2]},
                 {outer[0].count, outer[1].count, count[0], count[1], count[2]});
}

bool Selection::fits(const Box& domain) const {
  const Point shape = domain.lengths();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    const Slice slice = along(axis);
    if (slice.stride == 0 || slice.start > shape[axis]) return false;
    if (slice.count == 0) continue;
    const uint64_t room = shape[axis] - slice.start;
    if (room == 0 || slice.count - 1 > (room - 1) / slice.stride) return false;
  }
  return true;
}

bool Selection::dense() const {
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (const Slice slice = along(axis); slice.stride != 1 && slice.count > 1) return false;
  }
  return components.empty();
}

Box Selection::positions_in(const Box& box) const {
  Point first = box.first();
  Point lengths{};
  const Point ends = box.ends();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    const auto selected_before = [slice = along(axis)](uint64_t cell) {
      return cell <= slice.start ? 0 : std::min(slice.count, (cell - slice.start - 1) / slice.stride + 1);
    };
    first[axis] = selected_before(first[axis]);
    lengths[axis] = selected_before(ends[axis]) - first[axis];
  }
  return Box::of(first, lengths);
}

void Selection::gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const {
  // A size that is a constant makes each copy one instruction.
  const auto copy = [to = selected.data(), from = source.data()](uint64_t out, uint64_t in, auto size) {
    std::memcpy(to + out * size, from + in * size, size);
  };
  with_scalar(dtype, [&](auto zero) {
    constexpr std::integral_constant<size_t, sizeof zero> kScalar;
    const size_t all = components_of(dtype);
    if (!components.empty()) {
      for_each_cell(*this, box, [&](uint64_t in, uint64_t out) {
        for (size_t i = 0; i < components.size(); ++i)
          copy(out * components.size() + i, in * all + components[i], kScalar);
      });
    } else if (all > 1) {
      for_each_cell(*this, box, [copy, all](uint64_t in, uint64_t out) { copy(out, in, all * sizeof zero); });
    } else {
      for_each_cell(*this, box, [copy, kScalar](uint64_t in, uint64_t out) { copy(out, in, kScalar); });
    }
  });
}

void fill_cells(Dtype dtype, double value, std::span<std::byte> values) {
  with_scalar(dtype, [&]<class T>(T /*zero*/) { fill_with(static_cast<T>(value), values); });
}

}  // namespace tp
