// The Lorenzo predictor: differences of codes along some of the axes, modulo the code's range. The array is
// taken as flat, with zeros before it, so rows have no edges and thin shapes cost nothing extra.
#pragma once

#include "common/base/box.hpp"
#include "common/codec/cells.hpp"

namespace tp::codec {

// The distance in cells between neighbours along up to three axes, in rising order.
struct Strides {
  std::array<size_t, 3> cells{};
  size_t count = 0;

  // Of the axes that are longer than one cell.
  static Strides of(const Extent& extent) {
    Strides strides;
    size_t stride = 1;
    for (size_t axis = 3; axis-- > 0; stride *= extent[axis]) {
      if (extent[axis] > 1) strides.cells[strides.count++] = stride;
    }
    return strides;
  }

  // Those whose bit is set in `axes`.
  [[nodiscard]] Strides only(unsigned axes) const {
    Strides chosen;
    for (size_t axis = 0; axis < count; ++axis) {
      if ((axes >> axis & 1) != 0) chosen.cells[chosen.count++] = cells[axis];
    }
    return chosen;
  }
};

// Byte k of each of a tile's zigzag residuals.
struct alignas(kVectorBytes) Plane : std::array<uint8_t, kTileCells> {};
using Planes = std::array<Plane, sizeof(uint64_t)>;

// `codes` is aligned, has room for whole words, and can be read as far back as the strides add up to.
template <class Code>
struct Lorenzo {
  // The axes, as bits, that leave the smallest residuals in `samples` words spread over `count` codes.
  unsigned (*best_axes)(const Code* codes, size_t count, const Strides& strides, size_t samples);
  // Returns how many planes the residuals of a tile need, and fills those, padded to whole words with zeros.
  size_t (*to_planes)(const Code* codes, size_t count, const Strides& strides, Planes& planes);
  // The inverse. The codes before the tile must have been restored.
  void (*from_planes)(const Planes& planes, size_t used, const Strides& strides, size_t count, Code* codes);
};

template <class Code>
Lorenzo<Code> lorenzo();

}  // namespace tp::codec
