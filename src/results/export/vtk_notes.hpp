// What a VTK file's field data say of a step.
#pragma once

#include "results/export/vtk_values.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

// The scalars and texts that the dataset has in this step.
Result<Attributes> single_values(const Dataset& dataset, size_t position, const Step& step);

// Labels, those values, units and attributes. A field's are named FIELD.NAME. One whose name an earlier one
// has takes underscores at its end until it differs.
Attributes notes_on(const Step& step, const Attributes& values, std::span<const VtkArray> fields);

}  // namespace tp
