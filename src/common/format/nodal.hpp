// Boxes that share their faces, as those of values on a mesh's nodes or faces do. Along a nodal axis a box's
// last layer is also its neighbour's first, and the neighbour's values count.
#pragma once

#include "common/format/declaration.hpp"

namespace tp {

// Without the layers that a neighbour may have too. No two boxes of a field may overlap in these.
inline Box without_shared_faces(const FieldSpec& field, Box box) {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (field.nodal[axis] && box.extent[axis] > 0 && box.end(axis) < field.shape[axis]) --box.extent[axis];
  }
  return box;
}

// Whether stored boxes overlap. Beside a hole there is no neighbour, and a writer cannot know where holes
// are.
inline bool shares_faces(const FieldSpec& field) {
  return field.holes && std::ranges::count(field.nodal, true) > 0;
}

// What a writer sends of a box that it was given. It starts at the same cell.
inline Box stored_box(const FieldSpec& field, const Box& given) {
  return shares_faces(field) ? given : without_shared_faces(field, given);
}

// What the tiling check sees of a stored box.
inline Box owned_box(const FieldSpec& field, const Box& stored) {
  return shares_faces(field) ? without_shared_faces(field, stored) : stored;
}

}  // namespace tp
