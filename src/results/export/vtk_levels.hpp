// One step's refined fields as a VTK overlapping AMR dataset: a .vthb file, and an image of cells for each
// box.
#pragma once

#include "results/export/vtk_values.hpp"

namespace tp {

// The fields share their coarsest grid, which is no line and not stretched. The images go to a folder that
// has the file's stem. kInvalid if two of the fields have different grids on one level.
Result<> write_vtk_levels(const std::filesystem::path& path, const Step& step,
                          std::span<const VtkArray> fields, const Attributes& notes);

}  // namespace tp
