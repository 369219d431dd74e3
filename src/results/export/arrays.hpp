// What the export formats share about arrays.
#pragma once

#include <bit>

#include "common/base/box.hpp"

namespace tp {

static_assert(std::endian::native == std::endian::little, "exports declare their values little-endian");

// The values' type as NumPy and Zarr spell it, such as "<f4".
inline std::string numpy_type(Dtype dtype) {
  const size_t size = size_of(with_values(dtype, 1));
  return fmt::format("{}{}{}", size == 1 ? '|' : '<', name_of(dtype)[0], size);
}

// Adds an entry for the axis of the components, if the type has several.
template <class T>
std::vector<T> with_component_axis(Dtype dtype, std::vector<T> entries, T entry) {
  if (values_in(dtype) > 1) entries.push_back(std::move(entry));
  return entries;
}

// An array cut into equal tiles, numbered in C order. Those at the far edges are cut short.
class Tiles {
 public:
  Tiles(const Box& array, const Point& tile) : array_(array), tile_(tile) {
    for (size_t axis = 0; axis < kMaxAxes; ++axis)
      counts_[axis] = (array.lengths()[axis] + tile[axis] - 1) / tile[axis];
  }

  [[nodiscard]] uint64_t size() const { return Box::of({}, counts_).cells(); }
  [[nodiscard]] Point position(uint64_t number) const {
    Point at{};
    for (size_t axis = kMaxAxes; axis-- > 0; number /= counts_[axis]) at[axis] = number % counts_[axis];
    return at;
  }
  [[nodiscard]] Box box(uint64_t number) const {
    Point first = position(number);
    for (size_t axis = 0; axis < kMaxAxes; ++axis)
      first[axis] = array_.first()[axis] + first[axis] * tile_[axis];
    return intersect(Box::of(first, tile_), array_);
  }

 private:
  Box array_;
  Point tile_;
  Point counts_{};
};

}  // namespace tp
