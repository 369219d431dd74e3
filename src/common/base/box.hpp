// Geometry of C-order arrays. Inside Tidepool an array is a stack of grids. A grid has three axes, of which a
// 2D field's first is 1 long. Only a field of four or five axes has more than one grid in its stack.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "common/base/dtype.hpp"
#include "common/base/serial.hpp"

namespace tp {

constexpr size_t kStackAxes = 2;
constexpr size_t kMaxAxes = kStackAxes + 3;

using Extent = std::array<uint64_t, 3>;        // Along a grid's axes.
using Point = std::array<uint64_t, kMaxAxes>;  // Along the stack's axes, and then the grid's.

constexpr Point kOnes{1, 1, 1, 1, 1};

constexpr uint64_t cells_in(const Extent& extent) { return extent[0] * extent[1] * extent[2]; }

// Where a box lies along the axes that come before the grid's.
struct Stack {
  std::array<uint32_t, kStackAxes> start{};
  std::array<uint32_t, kStackAxes> extent{1, 1};

  [[nodiscard]] uint64_t grids() const { return uint64_t{extent[0]} * extent[1]; }
  bool operator==(const Stack&) const = default;
  MSGPACK_DEFINE(start, extent)
};

struct Box {
  Extent start{};
  Extent extent{};
  Stack stack{};

  // The first kStackAxes entries of each must fit in 32 bits.
  static Box of(const Point& first, const Point& lengths) {
    const auto outer = [](const Point& all) {
      return std::array{static_cast<uint32_t>(all[0]), static_cast<uint32_t>(all[1])};
    };
    return {
        {first[2], first[3], first[4]}, {lengths[2], lengths[3], lengths[4]}, {outer(first), outer(lengths)}};
  }
  [[nodiscard]] Point first() const { return {stack.start[0], stack.start[1], start[0], start[1], start[2]}; }
  [[nodiscard]] Point lengths() const {
    return {stack.extent[0], stack.extent[1], extent[0], extent[1], extent[2]};
  }
  [[nodiscard]] Point ends() const {
    return {uint64_t{stack.start[0]} + stack.extent[0], uint64_t{stack.start[1]} + stack.extent[1], end(0),
            end(1), end(2)};
  }

  [[nodiscard]] uint64_t cells() const { return stack.grids() * cells_in(extent); }
  [[nodiscard]] uint64_t end(size_t grid_axis) const { return start[grid_axis] + extent[grid_axis]; }
  // Its cells as one grid, which is how the codec sees them.
  [[nodiscard]] Extent folded() const { return {stack.grids() * extent[0], extent[1], extent[2]}; }
  // Where one of its cells lies in its C-order array.
  [[nodiscard]] uint64_t position_of(const Point& cell) const {
    const Point corner = first();
    const Point sizes = lengths();
    uint64_t position = 0;
    for (size_t axis = 0; axis < kMaxAxes; ++axis)
      position = position * sizes[axis] + cell[axis] - corner[axis];
    return position;
  }
  bool operator==(const Box&) const = default;

  // The stack is left out if it is the usual one.
  void msgpack_pack(auto& packer) const {
    const bool is_stacked = stack != Stack{};
    packer.pack_array(is_stacked ? 3 : 2).pack(start).pack(extent);
    if (is_stacked) packer.pack(stack);
  }
  void msgpack_unpack(const msgpack::object& object) {
    stack = {};
    msgpack::type::make_define_array(start, extent, stack).msgpack_unpack(object);
  }
};

// Whether an untrusted box lies in one that starts at 0.
inline bool lies_in(const Box& box, const Box& domain) {
  const Point first = box.first();
  const Point lengths = box.lengths();
  const Point shape = domain.lengths();
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (first[axis] > shape[axis] || lengths[axis] > shape[axis] - first[axis]) return false;
  }
  return true;
}

// Has no cells if the boxes do not meet.
inline Box intersect(const Box& a, const Box& b) {
  const auto overlap = [](const auto& one, const auto& other, auto& both) {
    for (size_t axis = 0; axis < both.start.size(); ++axis) {
      const auto end = std::min(one.start[axis] + one.extent[axis], other.start[axis] + other.extent[axis]);
      both.start[axis] = std::max(one.start[axis], other.start[axis]);
      both.extent[axis] = std::max(end, both.start[axis]) - both.start[axis];
    }
  };
  Box both;
  overlap(a, b, both);
  overlap(a.stack, b.stack, both.stack);
  return both;
}

// Calls `visit` with the first cell of each of a box's rows, in C order.
template <class Visit>
void for_each_row(const Box& box, Visit visit) {
  if (box.cells() == 0) return;
  const Point first = box.first();
  const Point ends = box.ends();
  for (Point row = first; row[0] < ends[0]; ++row[0]) {
    for (row[1] = first[1]; row[1] < ends[1]; ++row[1]) {
      for (row[2] = first[2]; row[2] < ends[2]; ++row[2]) {
        for (row[3] = first[3]; row[3] < ends[3]; ++row[3]) visit(std::as_const(row));
      }
    }
  }
}

}  // namespace tp
