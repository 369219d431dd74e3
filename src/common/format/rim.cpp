#include "common/format/rim.hpp"

namespace tp {
namespace {

bool has_layer(Rim rim, size_t axis) { return (rim & (1U << axis)) != 0; }

}  // namespace

Rim rim_between(const Box& stored, const Box& given, Dtype dtype) {
  Rim rim = 0;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (stored.end(axis) < given.end(axis)) rim |= 1U << axis;
  }
  return rim != 0 && stored.cells() > 0 && is_block_sized(with_rim(stored, rim), dtype) ? rim : 0;
}

bool is_rim_of(const FieldSpec& field, const Box& box, Rim rim) {
  const Box given = with_rim(box, rim);
  return rim == 0 || (rim == rim_between(box, given, field.dtype) && lies_in(given, field.domain()));
}

bool has_lost_layers(const FieldSpec& field, const Box& box) {
  for (size_t axis = 0; axis < 3 && !field.holes && box.cells() > 0; ++axis) {
    if (field.nodal[axis] && box.end(axis) < field.shape[axis]) return true;
  }
  return false;
}

Box with_rim(Box box, Rim rim) {
  for (size_t axis = 0; axis < 3; ++axis) box.extent[axis] += has_layer(rim, axis) ? 1 : 0;
  return box;
}

std::vector<Box> box_and_layers(Box box, Rim rim) {
  std::vector<Box> all{box};
  for (size_t axis = 0; axis < 3; ++axis) {
    if (!has_layer(rim, axis)) continue;
    Box& layer = all.emplace_back(box);
    layer.start[axis] = box.end(axis);
    layer.extent[axis] = 1;
    ++box.extent[axis];
  }
  return all;
}

std::vector<Chunk> chunks_with_rim(const Box& box, Rim rim, Dtype dtype) {
  if (rim == 0) return chunks_of(box, dtype);
  std::vector<Chunk> chunks;
  size_t offset = 0;
  for (const Box& part : box_and_layers(box, rim)) {
    for (const Chunk& chunk : chunks_of(part, dtype))
      chunks.push_back({chunk.box, std::exchange(offset, offset + chunk.size), chunk.size});
  }
  return chunks;
}

}  // namespace tp
