#include "results/export/vtk_image.hpp"

#include "common/format/axes.hpp"

namespace tp {

const char* vtk_suffix(const FieldSpec& field) { return is_stretched(field) ? "vtr" : "vti"; }

Result<> write_vtk_image(const std::filesystem::path& path, const Step& step,
                         std::span<const VtkArray> fields, const Attributes& notes) {
  const FieldSpec& field = fields[0].field();
  const Result<VtkGrid> grid = vtk_grid(step, field);
  if (!grid) return fail(grid.error());
  const std::string extent =
      xyz(*grid, [](const VtkAxis& axis) { return fmt::format("0 {}", axis.size - 1); });
  VtkFile file(is_stretched(field) ? "RectilinearGrid" : "ImageData");
  pugi::xml_node root = file.root();
  root.append_attribute("WholeExtent") = extent.c_str();
  file.add_notes(notes);
  const pugi::xml_node piece = add_element(root, "Piece", {{"Extent", extent}});
  if (is_stretched(field)) {
    const pugi::xml_node list = add_element(piece, "Coordinates");
    for (const size_t place : {2, 1, 0}) {
      const VtkAxis& axis = (*grid)[place];
      file.add_small(list, axis_name(field, axis.stored), {.reals = axis.coordinates});
    }
  } else {
    root.append_attribute("Origin") = xyz(*grid, &VtkAxis::origin).c_str();
    root.append_attribute("Spacing") = xyz(*grid, &VtkAxis::spacing).c_str();
  }
  const pugi::xml_node points = add_element(piece, "PointData");
  for (const VtkArray& array : fields) array.add_to(file, points, *grid, field.domain());
  return file.write(path);
}

}  // namespace tp
