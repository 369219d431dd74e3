// Which cells of a level lie under finer ones. VTK's overlapping AMR works that out itself, but it hides the
// wrong cells, or crashes, unless the levels nest.
#pragma once

#include "common/format/box_tree.hpp"
#include "common/format/declaration.hpp"

namespace tp {

struct PlacedLevel {
  // The patches share no cells, but for their last layers along nodal axes.
  PlacedLevel(FieldSpec placed, std::vector<BoxTree::Item> patches);

  FieldSpec grid;
  BoxTree cover;  // The patches without those layers.
};

// True if each level refines the one before by one whole ratio along all axes, and covers only whole cells
// which that one has.
bool levels_nest(std::span<const PlacedLevel> levels);

// For each cell of a box of the first level, in C order, whether a later level covers all of it.
std::vector<bool> covered_cells(std::span<const PlacedLevel> levels, const Box& box);

}  // namespace tp
