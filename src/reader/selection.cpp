#include "reader/selection.hpp"

#include <cstring>

namespace tp {
namespace {

// A `Size` that is a constant makes each copy one instruction.
template <class Size>
void gather_cells(const Selection& cells, Size size, const Box& box, const std::byte* source,
                  std::byte* selected) {
  const Box part = cells.positions_in(box);
  const auto in_box = [&](size_t axis, uint64_t position) {
    return cells.start[axis] + position * cells.stride[axis] - box.start[axis];
  };
  for (uint64_t i = part.start[0]; i < part.end(0); ++i) {
    for (uint64_t j = part.start[1]; j < part.end(1); ++j) {
      const uint64_t from = (in_box(0, i) * box.extent[1] + in_box(1, j)) * box.extent[2];
      const uint64_t to = (i * cells.count[1] + j) * cells.count[2];
      for (uint64_t k = part.start[2]; k < part.end(2); ++k) {
        std::memcpy(selected + (to + k) * size, source + (from + in_box(2, k)) * size, size);
      }
    }
  }
}

template <class T>
void fill_with(T value, std::span<std::byte> values) {
  for (size_t at = 0; at < values.size(); at += sizeof(T)) std::memcpy(&values[at], &value, sizeof(T));
}

}  // namespace

bool Selection::fits(const Extent& shape) const {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (stride[axis] == 0 || start[axis] > shape[axis]) return false;
    if (count[axis] == 0) continue;
    const uint64_t room = shape[axis] - start[axis];
    if (room == 0 || count[axis] - 1 > (room - 1) / stride[axis]) return false;
  }
  return true;
}

bool Selection::dense() const {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (stride[axis] != 1 && count[axis] > 1) return false;
  }
  return true;
}

Box Selection::positions_in(const Box& box) const {
  Box positions;
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto selected_before = [&](uint64_t cell) {
      return cell <= start[axis] ? 0 : std::min(count[axis], (cell - start[axis] - 1) / stride[axis] + 1);
    };
    positions.start[axis] = selected_before(box.start[axis]);
    positions.extent[axis] = selected_before(box.end(axis)) - positions.start[axis];
  }
  return positions;
}

void Selection::gather(Dtype dtype, const Box& box, ByteSpan source, std::span<std::byte> selected) const {
  if (components_of(dtype) > 1)
    return gather_cells(*this, size_of(dtype), box, source.data(), selected.data());
  with_scalar(dtype, [&](auto zero) {
    gather_cells(*this, std::integral_constant<size_t, sizeof zero>(), box, source.data(), selected.data());
  });
}

void fill_cells(Dtype dtype, double value, std::span<std::byte> values) {
  with_scalar(dtype, [&]<class T>(T /*zero*/) { fill_with(static_cast<T>(value), values); });
}

}  // namespace tp
