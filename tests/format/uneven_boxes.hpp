#pragma once

#include <random>

#include "common/format/manifest.hpp"

namespace tp {

// Cuts `box` at random into `count` boxes. Some are empty if it has too few cells.
inline void cut_unevenly(const Box& box, uint32_t count, std::mt19937_64& random, std::vector<Box>& boxes) {
  if (count == 1) return boxes.push_back(box);
  const size_t axis = random() % 3;
  Box low = box;
  Box high = box;
  low.extent[axis] = box.extent[axis] / 4 + random() % (box.extent[axis] / 2 + 1);
  high.start[axis] = low.end(axis);
  high.extent[axis] -= low.extent[axis];
  cut_unevenly(low, count / 2, random, boxes);
  cut_unevenly(high, count - count / 2, random, boxes);
}

// check_tiling() of a step with one field.
inline std::optional<TilingFault> tiling_of(const Extent& shape, const std::vector<Box>& boxes, bool holes) {
  const auto count = static_cast<uint32_t>(boxes.size());
  const Declaration declaration{.fields = {{.name = "f", .shape = shape, .blocks = count, .holes = holes}}};
  Manifest manifest{.fields = {FieldResult()}};
  manifest.fields[0].blocks.reserve(count);
  for (uint32_t block = 0; block < count; ++block) {
    manifest.fields[0].blocks.push_back({.block = block, .box = boxes[block]});
  }
  return check_tiling(declaration, manifest);
}

}  // namespace tp
