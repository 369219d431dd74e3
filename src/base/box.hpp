// Geometry of C-order arrays. Every array has three axes inside Tidepool; a 2D field has a leading axis of 1.
#pragma once

#include <algorithm>
#include <array>

#include "base/dtype.hpp"
#include "base/serial.hpp"

namespace tp {

using Extent = std::array<uint64_t, 3>;

constexpr uint64_t cells_in(const Extent& extent) { return extent[0] * extent[1] * extent[2]; }

struct Box {
  Extent start{};
  Extent extent{};

  [[nodiscard]] uint64_t cells() const { return cells_in(extent); }
  [[nodiscard]] uint64_t end(size_t axis) const { return start[axis] + extent[axis]; }
  bool operator==(const Box&) const = default;
  MSGPACK_DEFINE(start, extent)
};

// Has no cells if the boxes do not meet.
inline Box intersect(const Box& a, const Box& b) {
  Box both;
  for (size_t axis = 0; axis < 3; ++axis) {
    both.start[axis] = std::max(a.start[axis], b.start[axis]);
    both.extent[axis] = std::max(std::min(a.end(axis), b.end(axis)), both.start[axis]) - both.start[axis];
  }
  return both;
}

}  // namespace tp
