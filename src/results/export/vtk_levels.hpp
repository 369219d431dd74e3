// One step's refined fields as a VTK AMR dataset: a .vthb file, and an image of cells for each
// box.
#pragma once

#include "results/export/vtk_values.hpp"

namespace tp {

// What a step's levels take from their series.
struct LevelFrame {
  FieldSpec coarsest;  // It places the levels, also in a step that lacks it. It is no line and not stretched.
  bool nests = true;   // In every step, since a series has one type. If not, the AMR is "non-overlapping".
};

// See levels_nest(). kInvalid if two of the fields have different grids on one level.
Result<bool> vtk_levels_nest(const Step& step, std::span<const VtkArray> fields, const FieldSpec& coarsest);

// The images go to a folder that has the file's stem.
Result<> write_vtk_levels(const std::filesystem::path& path, const Step& step,
                          std::span<const VtkArray> fields, const Attributes& notes, const LevelFrame& frame);

}  // namespace tp
