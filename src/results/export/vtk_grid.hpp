// Where a field's cells lie in VTK, whose coordinates must rise along x, y and z.
#pragma once

#include "results/reader/step.hpp"

namespace tp {

// The array's axes that lie along VTK's z, y and x. If their names start with different ones of those letters
// they follow their names, and otherwise the last is x.
std::array<size_t, 3> vtk_order(const FieldSpec& field);

// Cells that are neighbours along an axis both in the array and in VTK.
struct Stretch {
  uint64_t first = 0;  // In the array.
  uint64_t size = 0;
  uint64_t place = 0;  // The lowest of their positions in VTK.
  bool reversed = false;

  // The array's index of the cell at place + offset.
  [[nodiscard]] uint64_t cell_at(uint64_t offset) const {
    return reversed ? first + size - 1 - offset : first + offset;
  }
};

struct VtkAxis {
  size_t stored = 0;  // Which of the array's axes it is.
  uint64_t size = 0;
  double origin = 0;  // These two are for an image.
  double spacing = 1;
  std::vector<double> coordinates;  // For a rectilinear grid. They never fall.
  std::vector<Stretch> stretches;   // In the array's order. Only an axis that turns or jumps has several.

  // The parts of those that lie in `box`, with `first` counted from its start.
  [[nodiscard]] std::vector<Stretch> stretches_in(const Box& box) const;
};

// z, y and x.
using VtkGrid = std::array<VtkAxis, 3>;

// kInvalid if a cell has no coordinate. Blocks.
Result<VtkGrid> vtk_grid(const Step& step, const FieldSpec& field);

}  // namespace tp
