// Boxes that share their faces, as those of values on a mesh's nodes or faces do. Along a nodal axis a box's
// last layer is also its neighbour's first, and the neighbour's values count.
#pragma once

#include "common/format/declaration.hpp"

namespace tp {

// Whether stored boxes overlap. Beside a hole there is no neighbour, and a writer cannot know where holes
// are.
inline bool shares_faces(const FieldSpec& field) {
  return field.holes && std::ranges::count(field.nodal, true) > 0;
}

// Features, pictures and plug-ins.
inline bool takes_analyses(const FieldSpec& field) { return field.outer.empty() && !shares_faces(field); }

// What a writer sends of a box that it was given. It starts at the same cell. The domain's last layer comes
// with the box that has the cells before it, so a box that is only that layer is as empty as any other
// without a cell.
inline Box stored_box(const FieldSpec& field, Box given) {
  for (size_t axis = 0; axis < 3 && !shares_faces(field); ++axis) {
    const bool has_last_layer =
        given.end(axis) == field.shape[axis] && (given.extent[axis] > 1 || given.start[axis] == 0);
    if (field.nodal[axis] && given.extent[axis] > 0 && !has_last_layer) --given.extent[axis];
  }
  return given;
}

// How far a stored box starts after the given one that it was cut from. Kept only where boxes share faces.
using Inset = std::array<uint32_t, kMaxAxes>;

// What the tiling check sees of a stored box: its cells, without the last layer of nodes. An axis of one node
// has no other.
inline Box owned_box(const FieldSpec& field, Box stored) {
  for (size_t axis = 0; axis < 3 && shares_faces(field); ++axis) {
    if (field.nodal[axis] && field.shape[axis] > 1 && stored.extent[axis] > 0) --stored.extent[axis];
  }
  return stored;
}

// Of two stored boxes that meet, that for which this is greater has the shared nodes.
inline Point given_start(const Box& stored, const Inset& inset) {
  Point start = stored.first();
  std::ranges::transform(start, inset, start.begin(), std::minus());
  return start;
}

// A box of a whole step. Without an inset it has the bytes of a Box.
struct CutBox : Box {
  Inset inset{};
  bool operator==(const CutBox&) const = default;

  void msgpack_pack(auto& packer) const {
    if (inset == Inset{}) return Box::msgpack_pack(packer);
    packer.pack(std::tie(start, extent, stack, inset));
  }
  void msgpack_unpack(const msgpack::object& object) {
    *this = {};
    unpack_members(object, std::tie(start, extent, stack, inset));
  }
};

}  // namespace tp
