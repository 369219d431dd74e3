#include "results/export/vtk_grid.hpp"

#include <cctype>
#include <cmath>
#include <numeric>

#include "common/format/axes.hpp"
#include "common/format/missing_value.hpp"

namespace tp {
namespace {

// Sorts the coordinates, and tells where that takes each cell.
std::vector<Stretch> sort_cells(std::vector<double>& coordinates) {
  std::vector<uint64_t> cells(coordinates.size());
  std::iota(cells.begin(), cells.end(), 0);
  // Cells with equal coordinates keep their neighbours.
  if (coordinates.front() > coordinates.back()) std::ranges::reverse(cells);
  std::ranges::stable_sort(cells, {}, [&](uint64_t cell) { return coordinates[cell]; });
  std::ranges::sort(coordinates);
  std::vector<Stretch> stretches;
  for (uint64_t place = 0, size = 0; place < cells.size(); place += size) {
    const bool reversed = place + 1 < cells.size() && cells[place + 1] < cells[place];
    const auto goes_on = [&](uint64_t at) {
      return cells[at] == (reversed ? cells[at - 1] - 1 : cells[at - 1] + 1);
    };
    for (size = 1; place + size < cells.size() && goes_on(place + size);) ++size;
    stretches.push_back({std::min(cells[place], cells[place + size - 1]), size, place, reversed});
  }
  std::ranges::sort(stretches, {}, &Stretch::first);
  return stretches;
}

Result<> check_coordinates(const Step& step, const std::string& name, std::span<const double> coordinates) {
  const std::vector<double> marks = marks_of(step.spec(*step.field(name).value()));
  const auto lacking = std::ranges::find_if(coordinates, [&](double value) {
    return !std::isfinite(value) || std::ranges::count(marks, value) > 0;
  });
  if (lacking == coordinates.end()) return {};
  return fail(
      Code::kInvalid,
      "field '{}' has no coordinate for cell {} of its axis, but {}, and VTK cannot place such a cell. "
      "Export to Zarr, or choose fields on other axes with --field",
      name, lacking - coordinates.begin(), *lacking);
}

Result<VtkAxis> lay_out(const Step& step, const FieldSpec& field, size_t stored) {
  VtkAxis axis{stored, field.shape[stored], field.origin[stored], std::abs(field.spacing[stored])};
  if (!is_stretched(field)) {
    const bool falls = field.spacing[stored] < 0;
    if (falls) axis.origin += field.spacing[stored] * static_cast<double>(axis.size - 1);
    axis.stretches = {{0, axis.size, 0, falls}};
    return axis;
  }
  Result<std::vector<double>> values = step.coordinates(field, stored);
  if (!values) return fail(values.error());
  if (field.stretched[stored]) {
    if (const Result<> whole = check_coordinates(step, axis_name(field, stored), *values); !whole)
      return fail(whole.error());
  }
  axis.coordinates = std::move(*values);
  axis.stretches = sort_cells(axis.coordinates);
  return axis;
}

}  // namespace

std::array<size_t, 3> vtk_order(const FieldSpec& field) {
  constexpr size_t kFree = 3;
  std::array order{kFree, kFree, kFree};
  for (size_t axis = 3 - field.dimensions; axis < 3; ++axis) {
    const auto letter = static_cast<unsigned char>(axis_name(field, axis).front());
    const size_t place = std::string_view("zyx").find(static_cast<char>(std::tolower(letter)));
    if (place == std::string_view::npos || order[place] != kFree) return {0, 1, 2};
    order[place] = axis;
  }
  size_t unused = 0;
  for (size_t& axis : order) axis = axis == kFree ? unused++ : axis;
  return order;
}

std::vector<Stretch> VtkAxis::stretches_in(const Box& box) const {
  std::vector<Stretch> parts;
  const uint64_t start = box.start[stored];
  auto whole = std::prev(std::ranges::upper_bound(stretches, start, {}, &Stretch::first));
  for (; whole != stretches.end() && whole->first < box.end(stored); ++whole) {
    const uint64_t first = std::max(whole->first, start);
    const uint64_t end = std::min(whole->first + whole->size, box.end(stored));
    const uint64_t skipped = whole->reversed ? whole->first + whole->size - end : first - whole->first;
    parts.push_back({first - start, end - first, whole->place + skipped, whole->reversed});
  }
  return parts;
}

Result<VtkGrid> vtk_grid(const Step& step, const FieldSpec& field) {
  VtkGrid grid;
  for (size_t place = 0; place < 3; ++place) {
    Result<VtkAxis> axis = lay_out(step, field, vtk_order(field)[place]);
    if (!axis) return fail(axis.error());
    grid[place] = std::move(*axis);
  }
  return grid;
}

}  // namespace tp
