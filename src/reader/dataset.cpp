#include "reader/dataset.hpp"

#include <bit>
#include <set>

#include "base/parallel.hpp"
#include "format/axes.hpp"

namespace tp {
namespace {

constexpr uint64_t kSmallTileBytes = uint64_t{4} << 20;
constexpr uint64_t kLargeTileBytes = uint64_t{32} << 20;
constexpr size_t kManifestThreads = 8;

class Names {
 public:
  std::string take(std::string wanted) {
    while (!taken_.insert(wanted).second) wanted += '_';
    return wanted;
  }

 private:
  std::set<std::string> taken_;
};

uint64_t fill_bits(const FieldSpec& field) {
  return std::bit_cast<uint64_t>(field.fill_value.value_or(std::numeric_limits<double>::quiet_NaN()));
}

tl::unexpected<Error> changed(const Run& run, const char* what, const std::string& field) {
  return fail(Code::kInvalid, "{} changes the {} of '{}': take the runs one at a time, or other fields",
              to_string(run.id()), what, field);
}

// Those named, or else all, and the fields that hold their coordinates.
std::set<std::string> fields_to_take(const Declaration& declaration, const std::vector<std::string>& wanted) {
  std::set<std::string> names;
  for (const FieldSpec& field : declaration.fields) {
    if (!wanted.empty() && std::ranges::count(wanted, field.name) == 0) continue;
    names.insert(field.name);
    for (size_t axis = 0; axis < 3; ++axis) {
      if (field.stretched[axis]) names.insert(axis_name(field, axis));
    }
  }
  return names;
}

// What keeps two runs' fields from being one array, or null.
const char* mismatch(const FieldSpec& a, const FieldSpec& b) {
  if (a.dimensions != b.dimensions || a.shape != b.shape) return "shape";
  if (a.dtype != b.dtype) return "type";
  for (size_t axis = 0; axis < 3; ++axis) {
    if (axis_name(a, axis) != axis_name(b, axis)) return "axes";
  }
  if (a.is_static != b.is_static) return "static flag";
  if (a.stretched != b.stretched) return "coordinates";
  if (a.origin != b.origin || a.spacing != b.spacing) return "origin or spacing";
  if (fill_bits(a) != fill_bits(b)) return "fill value";
  return a.units != b.units ? "units" : nullptr;
}

Result<std::vector<Variable>> collect_fields(const std::vector<TimelinePart>& parts,
                                             const std::vector<std::string>& wanted) {
  std::map<std::string, FieldSpec> fields;
  for (const TimelinePart& part : parts) {
    const std::set<std::string> taken = fields_to_take(part.run.declaration(), wanted);
    for (const FieldSpec& field : part.run.declaration().fields) {
      if (!taken.contains(field.name)) continue;
      FieldSpec& known = fields.emplace(field.name, field).first->second;
      if (const char* what = mismatch(known, field)) return changed(part.run, what, field.name);
      known = field;  // The newest run's attributes count.
    }
  }
  for (const std::string& name : wanted) {
    if (!fields.contains(name)) {
      return fail(Code::kNotFound, "simulation '{}' has no field '{}'", parts.front().run.id().name, name);
    }
  }
  std::vector<Variable> variables;
  variables.reserve(fields.size());
  for (auto& [name, field] : fields) variables.push_back({std::move(field)});
  return variables;
}

// An axis of a variable, and where the name that it gets is to go.
struct AxisUse {
  const FieldSpec* field;
  std::string* name;
};

// The fields that want one name, by whether the axis is even and by its size, origin and spacing.
using Grids = std::map<std::tuple<bool, uint64_t, double, double>, std::vector<AxisUse>>;

// The name goes to the grid that most fields share; among equals, to the one with the fewest cells. But a
// field that holds coordinates shares its own name with their axis.
void name_axes(const std::string& wanted, const Grids& grids, Dataset& dataset, Names& names) {
  const auto has_coordinates = [&](const Grids::value_type& grid) {
    return std::ranges::any_of(grid.second, [&](const AxisUse& use) {
      return use.field->name == wanted && holds_coordinates(*use.field);
    });
  };
  const auto common = std::ranges::max_element(
      grids, {}, [&](const auto& grid) { return std::pair(has_coordinates(grid), grid.second.size()); });
  for (const auto& grid : grids) {
    const auto& [even, size, origin, spacing] = grid.first;
    const std::string own = &grid == &*common ? wanted : wanted + "_" + grid.second[0].field->name;
    const std::string name = has_coordinates(grid) ? wanted : names.take(own);
    dataset.axes.push_back({name, size, origin, spacing, even});
    for (const AxisUse& use : grid.second) *use.name = name;
  }
}

void name_axes(Dataset& dataset, Names& names) {
  std::map<std::string, Grids> wanted;
  Grids components;
  for (Variable& variable : dataset.variables) {
    const FieldSpec& field = variable.field;
    variable.axes.resize(field.dimensions);
    for (size_t axis = 3 - field.dimensions; axis < 3; ++axis) {
      wanted[axis_name(field, axis)]
            [{!field.stretched[axis], field.shape[axis], field.origin[axis], field.spacing[axis]}]
                .push_back({&field, &variable.axes[axis + field.dimensions - 3]});
    }
    if (const size_t count = components_of(field.dtype); count > 1) {
      components[{false, count, 0, 1}].push_back({&field, &variable.component_axis});
    }
  }
  for (const auto& [name, grids] : wanted) name_axes(name, grids, dataset, names);
  name_axes("component", components, dataset, names);
}

// Each run sends its own.
Result<> check_same_coordinates(const std::vector<DatasetStep>& steps, const FieldSpec& field) {
  std::optional<std::vector<double>> known;
  const RunId* checked = nullptr;
  for (const DatasetStep& entry : steps) {
    if ((checked != nullptr && *checked == entry.run.id()) || !entry.has(field)) continue;
    checked = &entry.run.id();
    auto values = entry.run.listed_step(entry.number).and_then([&](const Step& step) {
      return step.coordinates(field, 2);
    });
    if (!values) return fail(values.error());
    if (known && *known != *values) return changed(entry.run, "coordinates", field.name);
    known = std::move(*values);
  }
  return {};
}

// Decides on the variable's type, and on whether it has an axis of steps.
Result<> lay_along_steps(const std::vector<DatasetStep>& steps, Variable& variable) {
  const FieldSpec& field = variable.field;
  const auto has_it = [&](const DatasetStep& step) { return step.has(field); };
  const auto first = std::ranges::find_if(steps, has_it);
  const bool one_run = first != steps.end() && steps.front().run.id() == steps.back().run.id();
  if (first != steps.end() && (holds_coordinates(field) || (one_run && field.is_static))) {
    variable.only_step = first - steps.begin();
  }
  const bool needs_nan = !variable.only_step && !field.fill_value && !std::ranges::all_of(steps, has_it);
  variable.dtype = needs_nan && is_integer(field.dtype)
                       ? with_components(Dtype::kFloat64, components_of(field.dtype))
                       : field.dtype;
  return holds_coordinates(field) && !one_run ? check_same_coordinates(steps, field) : Result<>();
}

Extent tile_from(Extent tile, const FieldSpec& field) {
  const auto bytes = [&] { return cells_in(tile) * size_of(field.dtype); };
  for (const size_t axis : {2, 1, 0}) {
    while (bytes() < kSmallTileBytes && tile[axis] < field.shape[axis]) {
      tile[axis] = std::min(2 * tile[axis], field.shape[axis]);
    }
  }
  for (uint64_t& side : tile) {
    while (bytes() > kLargeTileBytes && side > 1) side = (side + 1) / 2;
  }
  return tile;
}

// Follows the largest block of the first step that has the field.
Result<Extent> choose_tile(const std::vector<DatasetStep>& steps, const FieldSpec& field) {
  Extent largest{1, 1, 1};
  const auto first = std::ranges::find_if(steps, [&](const DatasetStep& step) { return step.has(field); });
  if (first == steps.end()) return tile_from(largest, field);
  return first->run.listed_step(first->number).and_then([&](const Step& step) {
    return step.field(field.name).map([&](const FieldResult* result) {
      for (const StoredBlock& block : result->blocks) {
        if (block.box.cells() > cells_in(largest)) largest = block.box.extent;
      }
      return tile_from(largest, field);
    });
  });
}

Result<std::vector<DatasetStep>> labelled_steps(const std::vector<TimelinePart>& parts) {
  std::vector<DatasetStep> steps;
  for (const TimelinePart& part : parts) {
    for (const int64_t number : part.steps) steps.push_back({part.run, number});
  }
  const auto read_label = [&](size_t item) {
    DatasetStep& entry = steps[item];
    return entry.run.listed_step(entry.number).map([&](const Step& step) {
      entry.label = step.manifest().label;
    });
  };
  return for_each_in_parallel(steps.size(), kManifestThreads, read_label).map([&] { return steps; });
}

}  // namespace

bool DatasetStep::has(const FieldSpec& field) const {
  const Declaration& declaration = run.declaration();
  const Result<uint32_t> position = declaration.field_named(field.name);
  const Result<StepIndex> index = declaration.index_of(number);
  return position && index &&
         (declaration.fields[*position].is_static || declaration.has_field(*index, *position));
}

Result<Dataset> make_dataset(const std::vector<TimelinePart>& parts, const std::vector<std::string>& fields) {
  Result<std::vector<Variable>> variables = collect_fields(parts, fields);
  if (!variables) return fail(variables.error());
  Result<std::vector<DatasetStep>> steps = labelled_steps(parts);
  if (!steps) return fail(steps.error());
  Dataset dataset{parts.front().run.id().name,
                  std::move(*steps),
                  {},
                  std::move(*variables),
                  parts.back().run.declaration().attributes};

  Names names;
  for (Variable& variable : dataset.variables) {
    names.take(variable.field.name);
    const Result<Extent> tile = choose_tile(dataset.steps, variable.field);
    if (!tile) return fail(tile.error());
    variable.tile = *tile;
    if (const Result<> laid = lay_along_steps(dataset.steps, variable); !laid) return fail(laid.error());
  }
  dataset.step_name = names.take("step");
  for (const DatasetStep& step : dataset.steps) {
    if (step.label.time && dataset.time_name.empty()) dataset.time_name = names.take("time");
    if (step.label.cycle && dataset.cycle_name.empty()) dataset.cycle_name = names.take("cycle");
  }
  name_axes(dataset, names);
  // Coordinates are known only once a step is published.
  std::erase_if(dataset.variables, [](const Variable& variable) {
    return holds_coordinates(variable.field) && !variable.only_step;
  });
  return dataset;
}

}  // namespace tp
