#include "results/export/vtk.hpp"

#include <fmt/format.h>

#include <cmath>
#include <mutex>

#include "common/format/axes.hpp"
#include "common/format/missing_value.hpp"
#include "results/export/each_step.hpp"
#include "results/export/vtk_image.hpp"
#include "results/export/vtk_levels.hpp"
#include "results/export/vtk_notes.hpp"
#include "results/export/vtk_points.hpp"
#include "results/reader/dataset_axes.hpp"
#include "results/reader/describe.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

enum class VtkForm : uint8_t { kNotes, kPoints, kImage, kLevels };

// The fields that lie on one grid, or the columns of one table, or none.
struct Series {
  VtkForm form;
  std::vector<std::string> axes;
  std::vector<const Variable*> variables;
  std::string stem;
  std::vector<std::string> images;  // Each step's file, or empty.
  bool nests = true;                // See LevelFrame.
};

VtkForm form_of(const Variable& variable) {
  if (variable.kind == ArrayKind::kRows) return VtkForm::kPoints;
  return variable.is_refined && variable.field.dimensions > 1 && !is_stretched(variable.field)
             ? VtkForm::kLevels
             : VtkForm::kImage;
}

// Whether a step has a scalar or a text, but no array whose file would hold it.
bool has_bare_scalars(const Dataset& dataset) {
  for (size_t position = 0; position < dataset.steps.size(); ++position) {
    const auto has = [&](bool array) {
      return std::ranges::any_of(dataset.variables, [&](const Variable& variable) {
        return variable.present[position] && has_boxes(variable.kind) == array &&
               !holds_coordinates(variable.field);
      });
    };
    if (has(false) && !has(true)) return true;
  }
  return false;
}

std::vector<Series> series_of(const Dataset& dataset) {
  std::vector<Series> all;
  UniqueNames names;
  const auto stem_for = [&](const std::string& part) {
    return file_name_for(dataset.name + "-" + names.take(part));
  };
  for (const Variable& variable : dataset.variables) {
    if (holds_coordinates(variable.field) || !has_boxes(variable.kind)) continue;
    Series own{form_of(variable),
               {variable.axes.end() - variable.field.dimensions, variable.axes.end()},
               {&variable}};
    const auto same =
        std::ranges::find_if(all, [&](const Series& s) { return s.form == own.form && s.axes == own.axes; });
    if (same == all.end()) {
      own.stem = stem_for(own.form == VtkForm::kPoints ? own.axes[0] : variable.field.name);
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
  if (all.empty()) return all;
  std::ranges::max_element(all, {}, rank)->stem = file_name_for(dataset.name);
  if (has_bare_scalars(dataset)) all.push_back({.form = VtkForm::kNotes, .stem = stem_for("scalars")});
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
  Json files;
  for (size_t at = 0; at < times.size(); ++at) {
    if (series.images[at].empty()) continue;
    files.push_back({{"name", series.images[at]}, {"time", times[at]}});
    add_element(list, "DataSet",
                {{"timestep", fmt::format("{}", times[at])}, {"part", "0"}, {"file", series.images[at]}});
  }
  if (files.empty()) return {};
  if (series.form == VtkForm::kLevels) {
    const std::string text = Json{{"file-series-version", "1.0"}, {"files", files}}.dump(2);
    if (Result<> done = write_new_file(folder / (series.stem + ".vthb.series"), {bytes_of(text)}); !done)
      return done;
  }
  return write_new_file(folder / (series.stem + ".pvd"), {bytes_of(xml_text(document))});
}

// Those of the series that the step has.
Result<std::vector<VtkArray>> arrays_in(const Step& step, size_t position, const Series& series) {
  std::vector<VtkArray> due;
  for (const Variable* variable : series.variables) {
    const std::string& name = variable->field.name;
    if (series.form == VtkForm::kLevels ? step.outline().ids_of(name).empty() : !variable->present[position])
      continue;
    const Result<const FieldResult*> field = step.field(name);
    if (!field) return fail(field.error());
    due.emplace_back(step, **field, !variable->has_wide_level);
  }
  return due;
}

// As this step has it, or else the last one before, or else the first to have it.
Result<FieldSpec> coarsest_grid(const Dataset& dataset, size_t position, const Step& step,
                                const Series& series) {
  const Variable* holder = *std::ranges::min_element(series.variables, {}, &Variable::first_step);
  size_t at = holder->first_step();
  for (const Variable* variable : series.variables) {
    for (size_t later = position; later > at; --later) {
      if (variable->present[later]) std::tie(holder, at) = std::pair(variable, later);
    }
  }
  const auto grid_in = [&](const Step& own) {
    return own.id_of(holder->field.name).map([&](uint32_t id) { return own.outline().spec(id); });
  };
  return at == position ? grid_in(step)
                        : dataset.steps[at].run.listed_step(dataset.steps[at].number).and_then(grid_in);
}

Result<> find_nesting(const Dataset& dataset, std::vector<Series>& all) {
  if (std::ranges::count(all, VtkForm::kLevels, &Series::form) == 0) return {};
  std::mutex mutex;
  const auto look = [&](size_t position, const Step& step) -> Result<> {
    for (Series& series : all) {
      if (series.form != VtkForm::kLevels) continue;
      const Result<std::vector<VtkArray>> due = arrays_in(step, position, series);
      if (!due) return fail(due.error());
      const Result<bool> nests =
          coarsest_grid(dataset, position, step, series).and_then([&](const FieldSpec& grid) {
            return vtk_levels_nest(step, *due, grid);
          });
      if (!nests) return fail(nests.error());
      const std::lock_guard lock(mutex);
      series.nests &= *nests;
    }
    return {};
  };
  return for_each_step(
      dataset, [](size_t /*done*/, size_t /*total*/) {}, look);
}

const char* suffix_of(VtkForm form, const FieldSpec& field) {
  return form == VtkForm::kImage ? vtk_suffix(field) : form == VtkForm::kLevels ? "vthb" : "vtp";
}

Result<> write_grids(const Dataset& dataset, size_t position, const Step& plain, const fs::path& folder,
                     std::vector<Series>& all) {
  const Result<Step> step = plain.with_attributes();
  if (!step) return fail(step.error());
  const Result<Notes> values = single_values(dataset, position, *step);
  if (!values) return fail(values.error());
  for (size_t grid = 0; grid < all.size(); ++grid) {
    Series& series = all[grid];
    const Result<std::vector<VtkArray>> due = arrays_in(*step, position, series);
    if (!due) return fail(due.error());
    // Even if nothing is due, since with no file for the step ParaView would show another's.
    const bool is_cloud = series.form == VtkForm::kPoints || series.form == VtkForm::kNotes;
    const FieldSpec field = is_cloud       ? FieldSpec()
                            : due->empty() ? series.variables[0]->field
                                           : (*due)[0].field();
    series.images[position] =
        fmt::format("grid-{}/step_{:06}.{}", grid, step->number(), suffix_of(series.form, field));
    const fs::path file = folder / series.images[position];
    const Result<> done = notes_on(*step, *values, *due).and_then([&](const Attributes& notes) {
      if (is_cloud) return write_vtk_points(file, *step, *due, notes);
      if (series.form == VtkForm::kImage)
        return due->empty() ? write_empty_vtk_image(file, field) : write_vtk_image(file, *step, *due, notes);
      return coarsest_grid(dataset, position, *step, series).and_then([&](const FieldSpec& coarsest) {
        return write_vtk_levels(file, *step, *due, notes, {coarsest, series.nests});
      });
    });
    if (!done) return done;
  }
  return {};
}

Result<> write_all(const Dataset& dataset, const fs::path& folder, const Progress& progress) {
  std::vector<Series> all = series_of(dataset);
  if (all.empty())
    return fail(Code::kInvalid, "VTK has no place for scalars, texts or coordinates without a field on them");
  if (Result<> found = find_nesting(dataset, all); !found) return found;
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
    if (!variable.has_wide_level || marks.empty()) continue;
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
  for (const Series& series : series_of(dataset)) {
    if (series.form != VtkForm::kLevels) continue;
    remarks.push_back(fmt::format(
        "To see all levels in ParaView, open {}.vthb.series and raise its number of levels", series.stem));
  }
  return remarks;
}

}  // namespace tp
