#include "results/export/chunks.hpp"

#include <limits>

#include "common/base/machine.hpp"
#include "common/base/parallel.hpp"
#include "common/codec/levels.hpp"
#include "results/export/arrays.hpp"
#include "results/export/each_step.hpp"
#include "results/reader/units.hpp"

namespace tp {
namespace {

constexpr unsigned kMaxTileThreads = 4;  // Each holds up to three tiles.
constexpr double kNoLabel = std::numeric_limits<double>::quiet_NaN();

// Integers of up to 32 bits, as signed ones of twice as many.
Buffer widened(Dtype dtype, ByteSpan values) {
  const FreshBuffer wide(2 * values.size());
  with_scalar(dtype, [&]<class T>(T /*zero*/) {
    if constexpr (std::is_integral_v<T> && sizeof(T) < 8) {
      using Wide =
          std::conditional_t<sizeof(T) == 1, int16_t, std::conditional_t<sizeof(T) == 2, int32_t, int64_t>>;
      for (size_t at = 0; at < values.size(); at += sizeof(T))
        codec::store(&wide.bytes[2 * at], Wide{codec::load<T>(&values[at])});
    }
  });
  return wide.buffer;
}

// From the field's type to the variable's.
Buffer converted(const Variable& variable, const Buffer& values) {
  const Dtype stored = scalar_of(variable.field.dtype);
  if (variable.dtype == variable.field.dtype) return values;
  if (is_integer(variable.dtype)) return widened(stored, values.span());
  const auto wide = std::make_shared<std::vector<double>>(values.size() / size_of(stored));
  find_levels(stored, std::nullopt, values.span(), *wide);
  return {wide, std::as_bytes(std::span(*wide))};
}

FreshBuffer hole_tile(const Variable& variable) {
  FreshBuffer values(Box::of({}, variable.tile).cells() * size_of(variable.dtype));
  fill_cells(
      variable.dtype,
      is_integer(variable.dtype) == is_integer(variable.field.dtype) ? hole_value(variable.field) : kNoLabel,
      values.bytes);
  return values;
}

Result<Buffer> read_padded(const Step& step, const FieldResult* field, const Variable& variable, Box box) {
  box = field == nullptr ? Box{} : intersect(box, step.spec(*field).domain());
  if (box.cells() == 0) return hole_tile(variable).buffer;
  const FreshBuffer stored(box.cells() * size_of(variable.field.dtype));
  return step.read(*field, box, stored.bytes, 1).map([&] {
    MarkTwins(variable.field).replace_in(stored.bytes);
    Buffer values = converted(variable, stored.buffer);
    if (box.lengths() == variable.tile) return values;
    const FreshBuffer padded = hole_tile(variable);
    Selection::all_of(Box::of(box.first(), variable.tile))
        .gather(variable.dtype, box, values.span(), padded.bytes);
    return padded.buffer;
  });
}

Attributes with_units(Attributes attributes, const FieldSpec& field, Reach reach) {
  const std::string units = cf_units(field, reach);
  if (!units.empty()) attributes["units"] = {.text = units};
  if (units != field.units) attributes["declared_units"] = {.text = field.units};
  return attributes;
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
  return for_each_step(dataset, progress, [&](size_t position, const Step& step) -> Result<> {
    for (size_t number = 0; number < positions.size(); ++number) {
      const Variable& variable = dataset.variables[number];
      const auto place = std::ranges::equal_range(positions[number], position);
      if (place.empty() || variable.only_step.value_or(position) != position) continue;
      const bool is_due = variable.present[position];
      if (!is_due && variable.masked && variable.kind != ArrayKind::kText) continue;
      const Result<const FieldResult*> field = is_due ? step.field(variable.field.name) : nullptr;
      if (!field) return fail(field.error());
      const Tiles tiles(variable.field.domain(), variable.tile);
      const auto along_steps = static_cast<uint64_t>(place.begin() - positions[number].begin());
      const auto write_tile = [&](size_t tile) {
        const Result<Buffer> values = read_padded(step, *field, variable, tiles.box(tile));
        if (!values) return Result<>(fail(values.error()));
        return write({number, along_steps, tiles.position(tile), *values});
      };
      const unsigned threads = std::min(usable_cores(), kMaxTileThreads);
      if (Result<> done = for_each_in_parallel(tiles.size(), threads, write_tile); !done) return done;
    }
    return {};
  });
}

std::vector<Coordinate> coordinates_of(const Dataset& dataset) {
  const std::vector<DatasetStep>& steps = dataset.steps;
  std::vector<Coordinate> all;
  const auto add_label = [&](const std::string& name, auto value_at) {
    if (!name.empty()) all.push_back(make_coordinate(name, dataset.step_name, steps.size(), value_at));
  };
  add_label(dataset.step_name, [&](uint64_t at) { return steps[at].number; });
  add_label(dataset.time_name, [&](uint64_t at) { return steps[at].label.time.value_or(kNoLabel); });
  if (!dataset.time_name.empty()) {
    const FieldSpec time = dataset.time_scale.as_field();
    all.back().attributes = with_units(time.attributes, time, dataset.time_scale.reach);
  }
  for (const Track& track : dataset.tracks) {
    if (track.is_whole) {
      add_label(track.name, [&](uint64_t at) { return static_cast<int64_t>(track.values[at]); });
    } else {
      add_label(track.name, [&](uint64_t at) { return track.values[at]; });
    }
  }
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

Attributes stored_attributes(const Dataset& dataset, const Variable& variable) {
  return with_units(cf_attributes(dataset, variable), variable.field, variable.reach);
}

}  // namespace tp
