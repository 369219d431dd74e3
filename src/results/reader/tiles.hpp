// An array cut into equal tiles, numbered in C order. Those at the far edges are cut short.
#pragma once

#include "common/base/box.hpp"

namespace tp {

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
