#include "results/export/vtk.hpp"

#include <fmt/format.h>

#include <cmath>

#include "common/format/axes.hpp"
#include "common/format/missing_value.hpp"
#include "results/export/each_step.hpp"
#include "results/export/vtk_image.hpp"
#include "results/export/vtk_levels.hpp"
#include "results/export/vtk_notes.hpp"
#include "results/export/vtk_points.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

enum class VtkForm : uint8_t { kPoints, kImage, kLevels };

// The fields that lie on one grid, or the columns of one table.
struct Series {
  VtkForm form;
  std::vector<std::string> axes;
  std::vector<const Variable*> variables;
  std::string stem;
  std::vector<std::string> images;  // Each step's file, or empty.
};

VtkForm form_of(const Variable& variable) {
  if (variable.kind == ArrayKind::kRows) return VtkForm::kPoints;
  return variable.is_refined && variable.field.dimensions > 1 && !is_stretched(variable.field)
             ? VtkForm::kLevels
             : VtkForm::kImage;
}

std::vector<Series> series_of(const Dataset& dataset) {
  std::vector<Series> all;
  for (const Variable& variable : dataset.variables) {
    if (holds_coordinates(variable.field) || !has_boxes(variable.kind)) continue;
    Series own{form_of(variable),
               {variable.axes.end() - variable.field.dimensions, variable.axes.end()},
               {&variable}};
    const auto same =
        std::ranges::find_if(all, [&](const Series& s) { return s.form == own.form && s.axes == own.axes; });
    if (same == all.end()) {
      own.stem = file_name_for(dataset.name + "-" +
                               (own.form == VtkForm::kPoints ? own.axes[0] : variable.field.name));
      all.push_back(std::move(own));
    } else {
      same->variables.push_back(&variable);
    }
  }
  // Among equals, prefer more dimensions, and then the grid that is not staggered.
  const auto rank = [](const Series& series) {
    const Variable& first = *series.variables[0];
    size_t plain = 0;
    for (size_t axis = 0; axis < 3; ++axis)
      plain += std::ranges::count(first.axes, axis_name(first.field, axis));
    return std::tuple(series.form, series.variables.size(), series.axes.size(), plain);
  };
  if (!all.empty()) std::ranges::max_element(all, {}, rank)->stem = file_name_for(dataset.name);
  return all;
}

// The solver's times if they order the steps, since ParaView sorts and merges by time. Or else step numbers.
std::vector<double> times_of(const Dataset& dataset) {
  std::vector<double> times(dataset.steps.size());
  std::ranges::transform(dataset.steps, times.begin(),
                         [timed = dataset.times_rise()](const DatasetStep& step) {
                           return timed ? *step.label.time : static_cast<double>(step.number);
                         });
  return times;
}

Result<> write_collection(const fs::path& folder, const Series& series, std::span<const double> times) {
  pugi::xml_document document;
  const pugi::xml_node list = add_element(
      add_element(document, "VTKFile", {{"type", "Collection"}, {"version", "1.0"}}), "Collection");
  for (size_t at = 0; at < times.size(); ++at) {
    if (series.images[at].empty()) continue;
    add_element(list, "DataSet",
                {{"timestep", fmt::format("{}", times[at])}, {"part", "0"}, {"file", series.images[at]}});
  }
  if (list.first_child().empty()) return {};
  return write_new_file(folder / (series.stem + ".pvd"), {bytes_of(xml_text(document))});
}

// Returns the file's name, which is `stem` and a suffix.
Result<std::string> write_one(const fs::path& folder, const std::string& stem, VtkForm form, const Step& step,
                              std::span<const VtkArray> fields, const Attributes& values) {
  std::pair way(vtk_suffix(fields[0].field()), &write_vtk_image);
  if (form == VtkForm::kPoints) way = {"vtp", &write_vtk_points};
  if (form == VtkForm::kLevels) way = {"vthb", &write_vtk_levels};
  std::string file = fmt::format("{}.{}", stem, way.first);
  return way.second(folder / file, step, fields, notes_on(step, values, fields)).map([&] { return file; });
}

Result<> write_grids(const Dataset& dataset, size_t position, const Step& plain, const fs::path& folder,
                     std::vector<Series>& all) {
  const Result<Step> step = plain.with_attributes();
  if (!step) return fail(step.error());
  const Result<Attributes> values = single_values(dataset, position, *step);
  if (!values) return fail(values.error());
  for (size_t grid = 0; grid < all.size(); ++grid) {
    std::vector<VtkArray> due;
    for (const Variable* variable : all[grid].variables) {
      if (!variable->present[position]) continue;
      const Result<const FieldResult*> field = step->field(variable->field.name);
      if (!field) return fail(field.error());
      due.emplace_back(*step, **field, variable->masked);
    }
    if (due.empty()) continue;
    const Result<std::string> file = write_one(
        folder, fmt::format("grid-{}/step_{:06}", grid, step->number()), all[grid].form, *step, due, *values);
    if (!file) return fail(file.error());
    all[grid].images[position] = *file;
  }
  return {};
}

Result<> write_all(const Dataset& dataset, const fs::path& folder, const Progress& progress) {
  std::vector<Series> all = series_of(dataset);
  if (all.empty())
    return fail(Code::kInvalid, "VTK has no place for scalars, texts or coordinates without a field on them");
  const std::vector<double> times = times_of(dataset);
  for (Series& series : all) series.images.resize(times.size());
  const Result<> written = for_each_step(dataset, progress, [&](size_t position, const Step& step) {
    return write_grids(dataset, position, step, folder, all);
  });
  if (!written) return written;
  if (Result<> synced = sync_tree(folder); !synced) return synced;
  for (const Series& series : all) {
    if (Result<> done = write_collection(folder, series, times); !done) return done;
  }
  return {};
}

}  // namespace

Result<> export_vtk(const Dataset& dataset, const fs::path& folder, const Progress& progress) {
  constexpr uint64_t kMostGrids = 65536;
  for (const Variable& variable : dataset.variables) {
    const FieldSpec& field = variable.field;
    const std::vector<uint64_t> shape = variable.on_axes(variable.shape());
    const auto longest = std::ranges::max_element(shape);
    if (variable.kind == ArrayKind::kBoxes && *longest > INT32_MAX) {
      return fail(Code::kInvalid, "axis {} has {} cells, which is more than VTK allows",
                  variable.axes[longest - shape.begin()], *longest);
    }
    if (const uint64_t grids = field.domain().stack.grids(); grids > kMostGrids) {
      return fail(Code::kInvalid,
                  "field '{}' would be {} arrays in VTK, and the limit is {}: export it to Zarr", field.name,
                  grids, kMostGrids);
    }
  }
  return fill_new_folder(folder, [&] { return write_all(dataset, folder, progress); });
}

std::vector<std::string> vtk_remarks(const Dataset& dataset) {
  std::vector<std::string> remarks;
  for (const Variable& variable : dataset.variables) {
    const std::vector<double> marks = marks_of(variable.field);
    if (variable.masked || marks.empty()) continue;
    remarks.push_back(
        fmt::format("'{}' has integers that float64 cannot hold, so its cells without data are {}, not NaN",
                    variable.field.name, fmt::join(marks, " or ")));
  }
  for (const Variable& variable : dataset.variables) {
    if (!variable.is_refined || form_of(variable) == VtkForm::kLevels) continue;
    remarks.push_back(fmt::format(
        "Only the coarsest level is taken of '{}': VTK has no levels on a line or a stretched grid",
        variable.field.name));
  }
  return remarks;
}

}  // namespace tp
