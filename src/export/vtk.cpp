#include "export/vtk.hpp"

#include <fmt/format.h>

#include <cmath>

#include "export/vtk_file.hpp"
#include "format/axes.hpp"
#include "format/missing_value.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

// The fields that lie on one grid.
struct Series {
  std::vector<const Variable*> variables;
  std::string stem;
  std::vector<std::pair<double, std::string>> images;  // Time and file.
};

std::vector<Series> series_of(const Dataset& dataset) {
  std::vector<Series> all;
  for (const Variable& variable : dataset.variables) {
    if (holds_coordinates(variable.field)) continue;
    const auto same =
        std::ranges::find(all, variable.axes, [](const Series& s) { return s.variables[0]->axes; });
    if (same == all.end()) {
      all.push_back({{&variable}, file_name_for(dataset.name + "-" + variable.field.name)});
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
    return std::tuple(series.variables.size(), first.axes.size(), plain);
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

Result<> write_collection(const fs::path& folder, const Series& series) {
  pugi::xml_document document;
  const pugi::xml_node list = add_element(
      add_element(document, "VTKFile", {{"type", "Collection"}, {"version", "1.0"}}), "Collection");
  for (const auto& [time, file] : series.images) {
    add_element(list, "DataSet", {{"timestep", fmt::format("{}", time)}, {"part", "0"}, {"file", file}});
  }
  return write_new_file(folder / (series.stem + ".pvd"), {bytes_of(xml_text(document))});
}

Result<> write_all(const Dataset& dataset, const fs::path& folder, const Progress& progress) {
  std::vector<Series> all = series_of(dataset);
  if (all.empty()) return fail(Code::kInvalid, "VTK has no place for coordinates without a field on them");
  const std::vector<double> times = times_of(dataset);
  for (size_t position = 0; position < dataset.steps.size(); ++position) {
    const DatasetStep& step = dataset.steps[position];
    for (size_t grid = 0; grid < all.size(); ++grid) {
      std::vector<const Variable*> due;
      for (const Variable* variable : all[grid].variables) {
        if (step.has(variable->field)) due.push_back(variable);
      }
      if (due.empty()) continue;
      const std::string file =
          fmt::format("grid-{}/step_{:06}.{}", grid, step.number, vtk_suffix(all[grid].variables[0]->field));
      if (Result<> done = write_vtk_file(folder / file, step, due); !done) return done;
      all[grid].images.emplace_back(times[position], file);
    }
    progress(position + 1, dataset.steps.size());
  }
  if (Result<> synced = sync_tree(folder); !synced) return synced;
  for (const Series& series : all) {
    if (series.images.empty()) continue;
    if (Result<> done = write_collection(folder, series); !done) return done;
  }
  return {};
}

}  // namespace

Result<> export_vtk(const Dataset& dataset, const fs::path& folder, const Progress& progress) {
  for (const Axis& axis : dataset.axes) {
    if (axis.size > INT32_MAX) {
      return fail(Code::kInvalid, "axis {} has {} cells, which is more than VTK allows", axis.name,
                  axis.size);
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
  return remarks;
}

}  // namespace tp
