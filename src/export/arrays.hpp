// What the export formats share about arrays.
#pragma once

#include <bit>

#include "base/box.hpp"

namespace tp {

static_assert(std::endian::native == std::endian::little, "exports declare their values little-endian");

// The components' type as NumPy and Zarr spell it, such as "<f4".
inline std::string numpy_type(Dtype dtype) {
  const size_t size = size_of(scalar_of(dtype));
  return fmt::format("{}{}{}", size == 1 ? '|' : '<', name_of(dtype)[0], size);
}

// Adds an entry for the axis of the components, if the type has several.
template <class T>
std::vector<T> with_component_axis(Dtype dtype, std::vector<T> entries, T entry) {
  if (components_of(dtype) > 1) entries.push_back(std::move(entry));
  return entries;
}

// An array cut into equal tiles, numbered in C order. Those at the far edges are cut short.
class Tiles {
 public:
  Tiles(const Extent& shape, const Extent& tile) : shape_(shape), tile_(tile) {
    for (size_t axis = 0; axis < 3; ++axis) counts_[axis] = (shape[axis] + tile[axis] - 1) / tile[axis];
  }

  [[nodiscard]] uint64_t size() const { return cells_in(counts_); }
  [[nodiscard]] Extent position(uint64_t number) const {
    return {number / counts_[2] / counts_[1], number / counts_[2] % counts_[1], number % counts_[2]};
  }
  [[nodiscard]] Box box(uint64_t number) const {
    const Extent at = position(number);
    return intersect({{at[0] * tile_[0], at[1] * tile_[1], at[2] * tile_[2]}, tile_}, {{}, shape_});
  }

 private:
  Extent shape_;
  Extent tile_;
  Extent counts_{};
};

}  // namespace tp
