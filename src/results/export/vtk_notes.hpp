// What a VTK file's field data say of a step.
#pragma once

#include "results/export/vtk_values.hpp"
#include "results/reader/dataset.hpp"

namespace tp {

using Notes = std::vector<std::pair<std::string, Attribute>>;

// The scalars and texts that the dataset has in this step, and then their units and attributes.
Result<Notes> single_values(const Dataset& dataset, size_t position, const Step& step);

// Labels, those values, units and attributes, and the coordinates of a fourth or fifth axis. A field's are
// named FIELD.NAME. One whose name an earlier one has takes underscores at its end until it differs.
Result<Attributes> notes_on(const Step& step, const Notes& values, std::span<const VtkArray> fields);

}  // namespace tp
