#include "export/chunks.hpp"

#include <limits>

#include "base/machine.hpp"
#include "base/parallel.hpp"
#include "codec/levels.hpp"
#include "export/arrays.hpp"
#include "reader/units.hpp"

namespace tp {
namespace {

constexpr unsigned kMaxTileThreads = 4;  // Each holds up to three tiles.
constexpr double kNoLabel = std::numeric_limits<double>::quiet_NaN();

// From the field's type to the variable's.
Buffer converted(const Variable& variable, const Buffer& values) {
  const Dtype stored = scalar_of(variable.field.dtype);
  if (variable.dtype == variable.field.dtype) return values;
  const auto wide = std::make_shared<std::vector<double>>(values.size() / size_of(stored));
  find_levels(stored, std::nullopt, values.span(), *wide);
  return {wide, std::as_bytes(std::span(*wide))};
}

Buffer hole_tile(const Variable& variable) {
  const FreshBuffer values(cells_in(variable.tile) * size_of(variable.field.dtype));
  fill_cells(variable.field.dtype, hole_value(variable.field), values.bytes);
  return values.buffer;
}

Result<Buffer> read_padded(const Step& step, const Variable& variable, const Box& box) {
  const Result<const FieldResult*> field = step.field(variable.field.name);
  if (!field) return fail(field.error());
  const Dtype dtype = variable.field.dtype;
  const Extent& tile = variable.tile;
  const FreshBuffer values(box.cells() * size_of(dtype));
  return step.read(**field, box, values.bytes, 1).map([&] {
    if (box.extent == tile) return values.buffer;
    const FreshBuffer padded(cells_in(tile) * size_of(dtype));
    fill_cells(dtype, 0, padded.bytes);
    Selection{box.start, tile}.gather(dtype, box, values.bytes, padded.bytes);
    return padded.buffer;
  });
}

template <class ValueAt>
Coordinate make_coordinate(const std::string& name, const std::string& axis, uint64_t size,
                           ValueAt value_at) {
  Coordinate coordinate{name, axis, size};
  coordinate.value_at.emplace<std::function<decltype(value_at(0))(uint64_t)>>(std::move(value_at));
  return coordinate;
}

}  // namespace

Result<> for_each_tile(const Dataset& dataset, const std::function<Result<>(const TileValues&)>& write,
                       const Progress& progress) {
  std::vector<std::vector<size_t>> positions(dataset.variables.size());
  std::ranges::transform(dataset.variables, positions.begin(),
                         [&](const Variable& variable) { return dataset.positions_of(variable); });
  for (size_t position = 0; position < dataset.steps.size(); ++position) {
    const DatasetStep& entry = dataset.steps[position];
    const Result<Step> step = entry.run.step(entry.number);
    if (!step) return fail(step.error());
    for (size_t number = 0; number < positions.size(); ++number) {
      const Variable& variable = dataset.variables[number];
      const auto place = std::ranges::equal_range(positions[number], position);
      if (place.empty() || variable.only_step.value_or(position) != position) continue;
      const bool is_due = entry.has(variable.field);
      if (!is_due && variable.masked) continue;
      const Tiles tiles(variable.field.shape, variable.tile);
      const auto along_steps = static_cast<uint64_t>(place.begin() - positions[number].begin());
      const auto write_tile = [&](size_t tile) {
        const Result<Buffer> values =
            is_due ? read_padded(*step, variable, tiles.box(tile)) : hole_tile(variable);
        if (!values) return Result<>(fail(values.error()));
        return write({number, along_steps, tiles.position(tile), converted(variable, *values)});
      };
      const unsigned threads = std::min(usable_cores(), kMaxTileThreads);
      if (Result<> done = for_each_in_parallel(tiles.size(), threads, write_tile); !done) return done;
    }
    progress(position + 1, dataset.steps.size());
  }
  return {};
}

std::vector<Coordinate> coordinates_of(const Dataset& dataset) {
  const std::vector<DatasetStep>& steps = dataset.steps;
  std::vector<Coordinate> all;
  const auto add_label = [&](const std::string& name, auto value_at) {
    if (!name.empty()) all.push_back(make_coordinate(name, dataset.step_name, steps.size(), value_at));
  };
  add_label(dataset.step_name, [&](uint64_t at) { return steps[at].number; });
  add_label(dataset.time_name, [&](uint64_t at) { return steps[at].label.time.value_or(kNoLabel); });
  if (std::ranges::all_of(steps, [](const DatasetStep& step) { return step.label.cycle.has_value(); })) {
    add_label(dataset.cycle_name, [&](uint64_t at) { return *steps[at].label.cycle; });
  } else {
    add_label(dataset.cycle_name, [&](uint64_t at) {
      return steps[at].label.cycle ? static_cast<double>(*steps[at].label.cycle) : kNoLabel;
    });
  }
  for (const Axis& axis : dataset.axes) {
    const auto at = [&](uint64_t cell) { return axis.origin + axis.spacing * static_cast<double>(cell); };
    if (axis.even) all.push_back(make_coordinate(axis.name, axis.name, axis.size, at));
  }
  for (const Variable& variable : dataset.variables) {
    if (variable.step_axis == dataset.step_name) continue;
    const std::vector<size_t> positions = dataset.positions_of(variable);
    all.push_back(make_coordinate(variable.step_axis, variable.step_axis, positions.size(),
                                  [&steps, positions](uint64_t at) { return steps[positions[at]].number; }));
  }
  return all;
}

Attributes stored_attributes(const Variable& variable) {
  const FieldSpec& field = variable.field;
  Attributes attributes = cf_attributes(variable);
  if (!field.units.empty()) attributes["units"] = {.text = cf_units(field)};
  if (cf_units(field) != field.units) attributes["declared_units"] = {.text = field.units};
  return attributes;
}

}  // namespace tp
