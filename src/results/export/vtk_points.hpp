// One step's rows of one table, as VTK points.
#pragma once

#include "results/export/vtk_values.hpp"

namespace tp {

// The step's columns that place a table's rows along x, y and z: "x", or else such as "position_x" or
// "particle_pos_x", in either case, or else "X". But beside "x" or two other places, "Z" is taken for a
// charge or the like. Empty for a direction without one.
std::array<std::string, 3> position_columns(const Step& step, const std::string& table);

// With no such column at all, the rows lie along x by their numbers. With no columns there are no rows.
Result<> write_vtk_points(const std::filesystem::path& path, const Step& step,
                          std::span<const VtkArray> columns, const Attributes& notes);

}  // namespace tp
