#include "reader/dataset.hpp"

#include <bit>
#include <cmath>
#include <set>

#include "base/parallel.hpp"
#include "format/axes.hpp"
#include "format/missing_value.hpp"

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
  return std::bit_cast<uint64_t>(
      as_cell(field, field.fill_value.value_or(std::numeric_limits<double>::quiet_NaN())));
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

// Decides on the variable's type, and on its axis of steps. `is_wide` if float64 cannot hold all its values.
Result<> lay_along_steps(Dataset& dataset, Variable& variable, bool is_wide, Names& names) {
  const std::vector<DatasetStep>& steps = dataset.steps;
  const FieldSpec& field = variable.field;
  const auto has_it = [&](const DatasetStep& step) { return step.has(field); };
  const auto first = std::ranges::find_if(steps, has_it);
  const bool one_run = first != steps.end() && steps.front().run.id() == steps.back().run.id();
  if (first != steps.end() && (holds_coordinates(field) || (one_run && field.is_static))) {
    variable.only_step = first - steps.begin();
  }
  const bool needs_nan = !variable.only_step && !field.fill_value && !std::ranges::all_of(steps, has_it);
  variable.dtype = needs_nan && is_integer(field.dtype) && !is_wide
                       ? with_components(Dtype::kFloat64, components_of(field.dtype))
                       : field.dtype;
  variable.step_axis = needs_nan && is_wide ? names.take("step_" + field.name) : dataset.step_name;
  const auto has = [&](const char* attribute) { return field.attributes.contains(attribute); };
  variable.masked = !is_wide || has("scale_factor") || has("add_offset");
  if (!variable.masked && (field.fill_value || has("missing_value"))) {
    dataset.remarks.push_back(
        fmt::format("'{}' has integers that float64 cannot hold, so no cell of it is masked. Its attribute "
                    "`declared_fill_value` or `declared_missing_value` tells which cells have no value",
                    field.name));
  }
  if (!check_missing_value(field)) {
    dataset.remarks.push_back(
        fmt::format("'{}' has a missing_value that was stored only within the field's error bound, so it "
                    "does not mask the "
                    "cells that had it",
                    field.name));
  }
  return holds_coordinates(field) && !one_run ? check_same_coordinates(steps, field) : Result<>();
}

Extent tile_from(Extent tile, const Variable& variable) {
  const FieldSpec& field = variable.field;
  const auto bytes = [&] { return cells_in(tile) * size_of(variable.dtype); };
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
Result<Extent> choose_tile(const std::vector<DatasetStep>& steps, const Variable& variable) {
  const FieldSpec& field = variable.field;
  Extent largest{1, 1, 1};
  const auto first = std::ranges::find_if(steps, [&](const DatasetStep& step) { return step.has(field); });
  if (first == steps.end()) return tile_from(largest, variable);
  return first->run.listed_step(first->number).and_then([&](const Step& step) {
    return step.field(field.name).map([&](const FieldResult* result) {
      for (const StoredBlock& block : result->blocks) {
        if (block.box.cells() > cells_in(largest)) largest = block.box.extent;
      }
      return tile_from(largest, variable);
    });
  });
}

bool is_past_float64(double value) { return std::abs(value) >= 0x1p53; }

// What the steps' manifests say of a field.
struct Seen {
  bool is_wide = false;  // It has an integer that float64 may not hold.
  ErrorBound error;
};

// Fills in the steps.
Result<std::map<std::string, Seen>> read_steps(const std::vector<TimelinePart>& parts,
                                               std::vector<DatasetStep>& steps) {
  for (const TimelinePart& part : parts) {
    for (const int64_t number : part.steps) steps.push_back({part.run, number});
  }
  std::mutex mutex;
  std::map<std::string, Seen> fields;
  const auto read_one = [&](size_t item) {
    DatasetStep& entry = steps[item];
    const Result<Step> step = entry.run.listed_step(entry.number);
    return step.and_then(&Step::fields).map([&](const std::vector<const FieldResult*>& results) {
      entry.label = step->manifest().label;
      const std::lock_guard lock(mutex);
      for (const FieldResult* field : results) {
        const Stats& stats = field->stats;
        const FieldSpec& spec = step->spec(*field);
        Seen& seen = fields[spec.name];
        seen.is_wide |= is_integer(spec.dtype) && stats.count > 0 &&
                        (is_past_float64(stats.min) || is_past_float64(stats.max));
        seen.error.add(spec, *field);
      }
    });
  };
  return for_each_in_parallel(steps.size(), kManifestThreads, read_one).map([&] { return fields; });
}

void name_labels(Dataset& dataset, Names& names) {
  const auto has_time = [](const DatasetStep& step) { return step.label.time.has_value(); };
  const auto has_cycle = [](const DatasetStep& step) { return step.label.cycle.has_value(); };
  const auto has_wide_cycle = [](const DatasetStep& step) {
    return is_past_float64(static_cast<double>(step.label.cycle.value_or(0)));
  };
  dataset.step_name = names.take("step");
  if (std::ranges::any_of(dataset.steps, has_time)) dataset.time_name = names.take("time");
  if (std::ranges::any_of(dataset.steps, has_wide_cycle) && !std::ranges::all_of(dataset.steps, has_cycle)) {
    dataset.remarks.emplace_back(
        "`cycle` is left out: some steps have none, and float64 cannot hold the others");
  } else if (std::ranges::any_of(dataset.steps, has_cycle)) {
    dataset.cycle_name = names.take("cycle");
  }
}

// 1 and 1.0 are alike, and so are no scale and a scale of 1.
std::string decoding_of(const FieldSpec& field, const std::string& name) {
  const auto found = field.attributes.find(name);
  if (found == field.attributes.end()) return name == "scale_factor" ? "1" : name == "add_offset" ? "0" : "";
  const Attribute& attribute = found->second;
  return attribute.reals.size() == 1 ? fmt::format("{}", attribute.reals[0] + 0.0) : to_string(attribute);
}

}  // namespace

bool DatasetStep::has(const FieldSpec& field) const {
  const Declaration& declaration = run.declaration();
  const Result<uint32_t> position = declaration.field_named(field.name);
  const Result<StepIndex> index = declaration.index_of(number);
  return position && index &&
         (declaration.fields[*position].is_static || declaration.has_field(*index, *position));
}

std::vector<size_t> Dataset::positions_of(const Variable& variable) const {
  std::vector<size_t> positions;
  for (size_t position = 0; position < steps.size(); ++position) {
    if (variable.step_axis == step_name || steps[position].has(variable.field)) positions.push_back(position);
  }
  return positions;
}

bool Dataset::times_rise() const {
  const auto has_time = [](const DatasetStep& step) {
    return step.label.time && std::isfinite(*step.label.time);
  };
  const auto stalls = [](const DatasetStep& a, const DatasetStep& b) {
    return !(*a.label.time < *b.label.time);
  };
  return std::ranges::all_of(steps, has_time) && std::ranges::adjacent_find(steps, stalls) == steps.end();
}

Result<> check_decoded_alike(const Dataset& dataset) {
  for (size_t position = 0; position < dataset.steps.size(); ++position) {
    const Run& run = dataset.steps[position].run;
    if (position > 0 && run.id() == dataset.steps[position - 1].run.id()) continue;
    for (const Variable& variable : dataset.variables) {
      const Result<uint32_t> own = run.declaration().field_named(variable.field.name);
      for (const char* name : {"scale_factor", "add_offset", "missing_value", "calendar"}) {
        if (!own || decoding_of(run.declaration().fields[*own], name) == decoding_of(variable.field, name))
          continue;
        return fail(Code::kInvalid,
                    "a run after {} changes the {} of '{}': take the runs one at a time, or other fields",
                    to_string(run.id()), name, variable.field.name);
      }
    }
  }
  return {};
}

Attributes cf_attributes(const Variable& variable) {
  const FieldSpec& field = variable.field;
  Attributes attributes = field.attributes;
  variable.error.note_in(attributes);
  const std::optional<double> missing = missing_value_of(field);
  if (missing && scalar_of(field.dtype) == Dtype::kFloat32)
    attributes["missing_value"] = {.reals = {*missing}};
  if (variable.masked) return attributes;
  if (field.fill_value)
    attributes["declared_fill_value"] = {.integers = {static_cast<int64_t>(*field.fill_value)}};
  if (missing) attributes["declared_missing_value"] = attributes.extract("missing_value").mapped();
  return attributes;
}

Result<Dataset> make_dataset(const std::vector<TimelinePart>& parts, const std::vector<std::string>& fields) {
  Result<std::vector<Variable>> variables = collect_fields(parts, fields);
  if (!variables) return fail(variables.error());
  Dataset dataset{
      parts.front().run.id().name, {}, {}, std::move(*variables), parts.back().run.declaration().attributes};
  Result<std::map<std::string, Seen>> fields_seen = read_steps(parts, dataset.steps);
  if (!fields_seen) return fail(fields_seen.error());

  Names names;
  for (const Variable& variable : dataset.variables) names.take(variable.field.name);
  name_labels(dataset, names);
  for (Variable& variable : dataset.variables) {
    const Seen& seen = (*fields_seen)[variable.field.name];
    variable.error = seen.error;
    const Result<Extent> tile = lay_along_steps(dataset, variable, seen.is_wide, names).and_then([&] {
      return choose_tile(dataset.steps, variable);
    });
    if (!tile) return fail(tile.error());
    variable.tile = *tile;
  }
  name_axes(dataset, names);
  // Coordinates are known only once a step is published.
  std::erase_if(dataset.variables, [](const Variable& variable) {
    return holds_coordinates(variable.field) && !variable.only_step;
  });
  return dataset;
}

}  // namespace tp
