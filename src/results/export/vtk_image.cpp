#include "results/export/vtk_image.hpp"

#include "common/format/axes.hpp"

namespace tp {
namespace {

const char* type_of(const FieldSpec& field) { return is_stretched(field) ? "RectilinearGrid" : "ImageData"; }

}  // namespace

const char* vtk_suffix(const FieldSpec& field) { return is_stretched(field) ? "vtr" : "vti"; }

Result<> write_empty_vtk_image(const std::filesystem::path& path, const FieldSpec& field) {
  constexpr const char* kNoPoints = "0 -1 0 -1 0 -1";
  VtkFile file(type_of(field));
  file.root().append_attribute("WholeExtent") = kNoPoints;
  const pugi::xml_node piece = add_element(file.root(), "Piece", {{"Extent", kNoPoints}});
  if (is_stretched(field)) {  // ParaView crashes without these.
    const pugi::xml_node list = add_element(piece, "Coordinates");
    for (const char* axis : {"x", "y", "z"}) file.add_small(list, axis, {.reals = {0}});
  }
  return file.write(path);
}

Result<> write_vtk_image(const std::filesystem::path& path, const Step& step,
                         std::span<const VtkArray> fields, const Attributes& notes) {
  const FieldSpec& field = fields[0].field();
  const Result<VtkGrid> grid = vtk_grid(step, field);
  if (!grid) return fail(grid.error());
  const std::string extent =
      xyz(*grid, [](const VtkAxis& axis) { return fmt::format("0 {}", axis.size - 1); });
  VtkFile file(type_of(field));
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
