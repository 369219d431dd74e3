#include "reader/dataset.hpp"

#include <bit>
#include <set>

#include "base/parallel.hpp"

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

// What keeps two runs' fields from being one array, or null.
const char* mismatch(const FieldSpec& a, const FieldSpec& b) {
  if (a.dimensions != b.dimensions || a.shape != b.shape) return "shape";
  if (a.dtype != b.dtype) return "type";
  if (a.origin != b.origin || a.spacing != b.spacing) return "origin or spacing";
  if (std::bit_cast<uint64_t>(hole_value(a)) != std::bit_cast<uint64_t>(hole_value(b))) return "fill value";
  return a.units != b.units ? "units" : nullptr;
}

Result<std::vector<Variable>> collect_fields(const std::vector<TimelinePart>& parts,
                                             const std::vector<std::string>& wanted) {
  std::map<std::string, FieldSpec> fields;
  for (const TimelinePart& part : parts) {
    for (const FieldSpec& field : part.run.declaration().fields) {
      if (!wanted.empty() && std::ranges::find(wanted, field.name) == wanted.end()) continue;
      if (const char* what = mismatch(fields.emplace(field.name, field).first->second, field)) {
        return fail(Code::kInvalid, "{} changes the {} of '{}': take the runs one at a time, or other fields",
                    to_string(part.run.id()), what, field.name);
      }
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

// The grid that most fields share gets the plain name; among equals, the one with the fewest cells.
void name_axis(size_t axis, Dataset& dataset, Names& names) {
  std::map<std::tuple<uint64_t, double, double>, std::vector<Variable*>> grids;
  for (Variable& variable : dataset.variables) {
    const FieldSpec& field = variable.field;
    if (axis + field.dimensions < 3) continue;
    grids[{field.shape[axis], field.origin[axis], field.spacing[axis]}].push_back(&variable);
  }
  const auto common =
      std::ranges::max_element(grids, {}, [](const auto& grid) { return grid.second.size(); });
  for (const auto& [grid, users] : grids) {
    const std::string letter(1, "zyx"[axis]);
    const std::string name = names.take(grid == common->first ? letter : letter + "_" + users[0]->field.name);
    dataset.axes.push_back({name, std::get<0>(grid), std::get<1>(grid), std::get<2>(grid)});
    for (Variable* user : users) user->axes.push_back(name);
  }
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
  return first->run.step(first->number).and_then([&](const Step& step) {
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
    return entry.run.step(entry.number).map([&](const Step& step) { entry.label = step.manifest().label; });
  };
  return for_each_in_parallel(steps.size(), kManifestThreads, read_label).map([&] { return steps; });
}

}  // namespace

bool DatasetStep::has(const FieldSpec& field) const {
  const Declaration& declaration = run.declaration();
  const Result<uint32_t> position = declaration.field_named(field.name);
  const Result<StepIndex> index = declaration.index_of(number);
  return position && index && declaration.has_field(*index, *position);
}

Result<Dataset> make_dataset(const std::vector<TimelinePart>& parts, const std::vector<std::string>& fields) {
  Result<std::vector<Variable>> variables = collect_fields(parts, fields);
  if (!variables) return fail(variables.error());
  Result<std::vector<DatasetStep>> steps = labelled_steps(parts);
  if (!steps) return fail(steps.error());
  Dataset dataset{parts.front().run.id().name, std::move(*steps), {}, std::move(*variables)};

  Names names;
  for (Variable& variable : dataset.variables) {
    names.take(variable.field.name);
    const Result<Extent> tile = choose_tile(dataset.steps, variable.field);
    if (!tile) return fail(tile.error());
    variable.tile = *tile;
  }
  dataset.step_name = names.take("step");
  for (const DatasetStep& step : dataset.steps) {
    if (step.label.time && dataset.time_name.empty()) dataset.time_name = names.take("time");
    if (step.label.cycle && dataset.cycle_name.empty()) dataset.cycle_name = names.take("cycle");
  }
  for (size_t axis = 0; axis < 3; ++axis) name_axis(axis, dataset, names);
  return dataset;
}

}  // namespace tp
