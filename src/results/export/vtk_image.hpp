// One step's fields on one grid, as a VTK image or rectilinear grid.
#pragma once

#include "results/export/vtk_values.hpp"

namespace tp {

// "vti" for an image, or "vtr" if an axis is stretched.
const char* vtk_suffix(const FieldSpec& field);

// The fields share their grid, and become point data.
Result<> write_vtk_image(const std::filesystem::path& path, const Step& step,
                         std::span<const VtkArray> fields, const Attributes& notes);

// Of the field's kind, but with no points.
Result<> write_empty_vtk_image(const std::filesystem::path& path, const FieldSpec& field);

// What `of_axis` gives for the grid's x, y and z.
template <class Axes, class OfAxis>
std::string xyz(const Axes& grid, OfAxis of_axis) {
  return fmt::format("{} {} {}", std::invoke(of_axis, grid[2]), std::invoke(of_axis, grid[1]),
                     std::invoke(of_axis, grid[0]));
}

}  // namespace tp
