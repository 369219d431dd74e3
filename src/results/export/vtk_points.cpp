#include "results/export/vtk_points.hpp"

#include <numeric>
#include <regex>

#include "common/codec/levels.hpp"
#include "common/format/no_data.hpp"
#include "results/reader/dataset.hpp"

namespace tp {
namespace {

constexpr uint64_t kRowsAtOnce = uint64_t{1} << 20;

// Calls `fill(first row, values)` for one run of rows after another, and writes the values.
template <class T, size_t kWidth, class Fill>
VtkFile::Writer by_rows(uint64_t rows, Fill fill) {
  return [=](OutputFile& file, uint64_t offset) -> Result<> {
    for (uint64_t first = 0; first < rows; first += kRowsAtOnce) {
      std::vector<T> values(std::min(kRowsAtOnce, rows - first) * kWidth);
      const Result<> done = fill(first, std::span(values)).and_then([&] {
        return file.write_at(offset + first * kWidth * sizeof(T), std::as_bytes(std::span(values)));
      });
      if (!done) return done;
    }
    return {};
  };
}

VtkFile::Writer counting_from(int64_t lowest, uint64_t rows) {
  return by_rows<int64_t, 1>(rows, [lowest](uint64_t first, std::span<int64_t> values) {
    std::iota(values.begin(), values.end(), lowest + static_cast<int64_t>(first));
    return Result<>();
  });
}

Result<> read_as_doubles(const Step& step, const std::string& column, uint64_t first,
                         std::span<double> values) {
  return step.field(column).and_then([&](const FieldResult* result) {
    const FieldSpec& field = step.spec(*result);
    const FreshBuffer stored(values.size() * size_of(field.dtype));
    return step.read(*result, Box{{0, 0, first}, {1, 1, values.size()}}, stored.bytes).map([&] {
      const NoData no_data(field);
      const Buffer shown = no_data.shown(stored.bytes).value_or(stored.buffer);
      find_levels(no_data.dtype(), no_data.fill_value(), shown.span(), values);
    });
  });
}

Result<> read_positions(const Step& step, const std::array<std::string, 3>& columns, uint64_t first,
                        std::span<double> points) {
  std::vector<double> along(points.size() / 3);
  for (size_t axis = 0; axis < 3; ++axis) {
    if (!columns[axis].empty()) {
      if (Result<> read = read_as_doubles(step, columns[axis], first, along); !read) return read;
    } else if (axis == 0 && std::ranges::all_of(columns, &std::string::empty)) {
      std::iota(along.begin(), along.end(), static_cast<double>(first));
    } else {
      continue;
    }
    for (size_t row = 0; row < along.size(); ++row) points[3 * row + axis] = along[row];
  }
  return {};
}

}  // namespace

std::array<std::string, 3> position_columns(const Step& step, const std::string& table) {
  const std::regex position("(.*pos(ition)?[_.]?)?([xyz])", std::regex::icase);
  std::array<std::string, 3> columns;
  std::array<std::string, 3> capitals;
  bool has_small_letter = false;
  for (uint32_t id = 0; id < step.declaration().fields.size(); ++id) {
    const FieldSpec& field = step.outline().spec(id);
    if (step.outline().entry(id).kind != ArrayKind::kRows || table_of_column(field.name) != table ||
        components_of(field.dtype) > 1)
      continue;
    const std::string column = field.name.substr(table.size() + 1);
    if (!std::regex_match(column, position)) continue;
    const bool is_small = std::islower(column.back()) != 0;
    has_small_letter |= column.size() == 1 && is_small;
    std::string& best =
        (column.size() == 1 && !is_small ? capitals : columns).at(std::tolower(column.back()) - 'x');
    if (best.empty() || field.name.size() <= best.size()) best = field.name;  // Small letters come last.
  }
  if (has_small_letter || std::ranges::count(columns, "") < 2) return columns;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (columns[axis].empty()) columns[axis] = capitals[axis];
  }
  return columns;
}

Result<> write_vtk_points(const std::filesystem::path& path, const Step& step,
                          std::span<const VtkArray> columns, const Attributes& notes) {
  const FieldSpec first = columns.empty() ? FieldSpec{.shape = {1, 1, 0}} : columns[0].field();
  const uint64_t rows = first.domain().cells();
  const Result<VtkGrid> line = vtk_grid(step, {.dimensions = 1, .shape = first.shape});
  if (!line) return fail(line.error());
  VtkFile file("PolyData");
  file.add_notes(notes);
  const pugi::xml_node piece =
      add_element(file.root(), "Piece",
                  {{"NumberOfPoints", std::to_string(rows)}, {"NumberOfVerts", std::to_string(rows)}});
  const auto positions =
      std::bind_front(read_positions, std::cref(step), position_columns(step, table_of_column(first.name)));
  file.add_large(add_element(piece, "Points"), "Points", with_components(Dtype::kFloat64, 3), rows,
                 by_rows<double, 3>(rows, positions));
  const pugi::xml_node vertices = add_element(piece, "Verts");
  file.add_large(vertices, "connectivity", Dtype::kInt64, rows, counting_from(0, rows));
  file.add_large(vertices, "offsets", Dtype::kInt64, rows, counting_from(1, rows));
  const pugi::xml_node data = add_element(piece, "PointData");
  for (const VtkArray& column : columns) column.add_to(file, data, *line, first.domain());
  return file.write(path);
}

}  // namespace tp
