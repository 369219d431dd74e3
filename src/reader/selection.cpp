#include "reader/selection.hpp"

#include <cstring>

namespace tp {
namespace {

// Calls `copy` with each selected cell's position in `box`, and that among the selected ones.
template <class Copy>
void for_each_cell(const Selection& cells, const Box& box, Copy copy) {
  const Box part = cells.positions_in(box);
  const auto in_box = [&](size_t axis, uint64_t position) {
    return cells.start[axis] + position * cells.stride[axis] - box.start[axis];
  };
  for (uint64_t i = part.start[0]; i < part.end(0); ++i) {
    for (uint64_t j = part.start[1]; j < part.end(1); ++j) {
      const uint64_t from = (in_box(0, i) * box.extent[1] + in_box(1, j)) * box.extent[2];
      const uint64_t to = (i * cells.count[1] + j) * cells.count[2];
      for (uint64_t k = part.start[2]; k < part.end(2); ++k) {
        copy(from + in_box(2, k), to + k);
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
  return components.empty();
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
