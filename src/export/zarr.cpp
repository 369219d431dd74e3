#include "export/zarr.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <cmath>
#include <limits>

#include "base/machine.hpp"
#include "base/parallel.hpp"
#include "codec/levels.hpp"
#include "export/arrays.hpp"
#include "format/axes.hpp"
#include "reader/describe.hpp"
#include "reader/units.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr int kZstdLevel = 1;
constexpr unsigned kMaxThreads = 4;  // Each holds up to three tiles.
constexpr uint64_t kCoordinateChunk = uint64_t{1} << 20;
constexpr double kNaN = std::numeric_limits<double>::quiet_NaN();

struct ArrayLayout {
  std::vector<std::string> axes;
  std::vector<uint64_t> shape;
  std::vector<uint64_t> chunk;
  std::string type;
  Json fill_value;
};

// An entry for each axis of the variable's array.
template <class T>
std::vector<T> on_all_axes(const Variable& variable, T step, std::vector<T> own, T component) {
  if (!variable.only_step) own.insert(own.begin(), std::move(step));
  return with_component_axis(variable.dtype, std::move(own), std::move(component));
}

Json fill_value_of(const Variable& variable) {
  if (!is_integer(variable.dtype)) return json_number(variable.field.fill_value.value_or(kNaN));
  return variable.field.fill_value && variable.masked ? Json(static_cast<int64_t>(*variable.field.fill_value))
                                                      : Json();
}

// netCDF guesses an attribute's type from its JSON, unless this one tells it. It knows a fill value only by
// the attribute `_FillValue`, and only in the array's own type. xarray shows neither attribute.
Json for_netcdf(Json attributes, const std::string& array_type = {}) {
  Json types;
  for (const auto& [name, value] : attributes.items()) {
    const Json& first = value.is_array() ? value.front() : value;
    if (name == "_FillValue") {
      types[name] = array_type;
    } else if (first.is_number()) {
      types[name] = first.is_number_float() ? "<f8" : "<i8";
    }
  }
  if (!types.empty()) attributes["_NCZARR_ATTR"] = {{"types", types}};
  return attributes;
}

// From the field's type to the variable's.
Buffer converted(const Variable& variable, const Buffer& values) {
  const Dtype stored = scalar_of(variable.field.dtype);
  if (variable.dtype == variable.field.dtype) return values;
  const auto wide = std::make_shared<std::vector<double>>(values.size() / size_of(stored));
  find_levels(stored, std::nullopt, values.span(), *wide);
  return {wide, std::as_bytes(std::span(*wide))};
}

class ZarrWriter {
 public:
  ZarrWriter(const Dataset& dataset, fs::path folder, ZarrChunks chunks)
      : dataset_(dataset), folder_(std::move(folder)), chunks_(chunks) {
    for (const Variable& variable : dataset.variables) positions_.push_back(dataset.positions_of(variable));
  }

  Result<> write(const Progress& progress) {
    for (size_t position = 0; position < dataset_.steps.size(); ++position) {
      if (Result<> done = write_step(position); !done) return done;
      progress(position + 1, dataset_.steps.size());
    }
    for (const Axis& axis : dataset_.axes) {
      if (!axis.even) continue;
      const auto at = [&](uint64_t cell) { return axis.origin + axis.spacing * static_cast<double>(cell); };
      if (Result<> done = write_coordinate(axis.name, axis.name, axis.size, at); !done) return done;
    }
    for (size_t number = 0; number < positions_.size(); ++number) {
      const Variable& variable = dataset_.variables[number];
      const std::vector<size_t>& positions = positions_[number];
      declare_variable(variable, positions.size());
      if (variable.step_axis == dataset_.step_name) continue;
      const auto at = [&](uint64_t entry) { return dataset_.steps[positions[entry]].number; };
      if (Result<> done = write_coordinate(variable.step_axis, variable.step_axis, positions.size(), at);
          !done)
        return done;
    }
    return write_labels().and_then([this] { return sync_tree(folder_); }).and_then([this] {
      return write_metadata();
    });
  }

 private:
  Result<> write_step(size_t position) {
    const DatasetStep& entry = dataset_.steps[position];
    const Result<Step> step = entry.run.step(entry.number);
    if (!step) return fail(step.error());
    for (size_t number = 0; number < positions_.size(); ++number) {
      const Variable& variable = dataset_.variables[number];
      const auto place = std::ranges::equal_range(positions_[number], position);
      if (place.empty() || variable.only_step.value_or(position) != position) continue;
      // Where a field is not due, Zarr reads absent chunks as the array's fill value, if that is set.
      const bool is_due = entry.has(variable.field);
      if (!is_due && variable.masked) continue;
      const Tiles tiles(variable.field.shape, variable.tile);
      const auto write_tile = [&](size_t tile) {
        const auto index = on_all_axes<uint64_t>(variable, place.begin() - positions_[number].begin(),
                                                 own_axes(variable.field, tiles.position(tile)), 0);
        const Result<Buffer> values = is_due ? read_padded(*step, variable, tiles.box(tile)) : hole(variable);
        if (!values) return Result<>(fail(values.error()));
        return write_chunk(variable.field.name, index, converted(variable, *values).span());
      };
      Result<> done = for_each_in_parallel(tiles.size(), std::min(usable_cores(), kMaxThreads), write_tile);
      if (!done) return done;
    }
    return {};
  }

  static Buffer hole(const Variable& variable) {
    const FreshBuffer values(cells_in(variable.tile) * size_of(variable.field.dtype));
    fill_cells(variable.field.dtype, hole_value(variable.field), values.bytes);
    return values.buffer;
  }

  // Zarr's chunks have their full size at the array's edges too.
  static Result<Buffer> read_padded(const Step& step, const Variable& variable, const Box& box) {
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

  Result<> write_chunk(const std::string& array, const std::vector<uint64_t>& index, ByteSpan values) const {
    const fs::path path = folder_ / file_name_for(array) / fmt::format("{}", fmt::join(index, "."));
    if (chunks_ == ZarrChunks::kPlain) return write_new_file(path, {values});
    const FreshBuffer packed(ZSTD_compressBound(values.size()));
    const size_t size =
        ZSTD_compress(packed.bytes.data(), packed.bytes.size(), values.data(), values.size(), kZstdLevel);
    if (ZSTD_isError(size) != 0) return fail(Code::kUnavailable, "zstd: {}", ZSTD_getErrorName(size));
    return write_new_file(path, {packed.bytes.first(size)});
  }

  // `value_at` returns double or int64_t.
  template <class ValueAt>
  Result<> write_coordinate(const std::string& name, const std::string& axis, uint64_t size,
                            ValueAt value_at) {
    using Value = decltype(value_at(0));
    std::vector<Value> chunk(std::clamp<uint64_t>(size, 1, kCoordinateChunk));
    for (uint64_t first = 0; first < size; first += chunk.size()) {
      for (uint64_t i = 0; i < chunk.size() && first + i < size; ++i) chunk[i] = value_at(first + i);
      if (Result<> done = write_chunk(name, {first / chunk.size()}, std::as_bytes(std::span(chunk))); !done) {
        return done;
      }
    }
    declare(name, {{axis}, {size}, {chunk.size()}, std::is_integral_v<Value> ? "<i8" : "<f8", nullptr}, {});
    return {};
  }

  Result<> write_labels() {
    const std::vector<DatasetStep>& steps = dataset_.steps;
    const auto write = [&](const std::string& name, auto value_of) -> Result<> {
      if (name.empty()) return {};
      return write_coordinate(name, dataset_.step_name, steps.size(),
                              [&](uint64_t position) { return value_of(steps[position]); });
    };
    const auto has_cycle = [](const DatasetStep& step) { return step.label.cycle.has_value(); };
    const auto cycle = [](const DatasetStep& step) { return step.label.cycle.value_or(0); };
    const auto cycle_or_nan = [&](const DatasetStep& step) {
      return has_cycle(step) ? static_cast<double>(cycle(step)) : kNaN;
    };
    return write(dataset_.step_name, [](const DatasetStep& step) { return step.number; })
        .and_then([&] {
          return write(dataset_.time_name,
                       [](const DatasetStep& step) { return step.label.time.value_or(kNaN); });
        })
        .and_then([&] {
          return std::ranges::all_of(steps, has_cycle) ? write(dataset_.cycle_name, cycle)
                                                       : write(dataset_.cycle_name, cycle_or_nan);
        });
  }

  void declare_variable(const Variable& variable, size_t steps) {
    const FieldSpec& field = variable.field;
    Json attributes = describe(cf_attributes(variable));
    if (!field.units.empty()) attributes["units"] = cf_units(field);
    if (cf_units(field) != field.units) attributes["declared_units"] = field.units;
    if (file_name_for(field.name) != field.name) attributes.emplace("long_name", field.name);
    std::vector<std::string> labels{dataset_.time_name, dataset_.cycle_name};
    std::erase(labels, "");
    if (!labels.empty() && !holds_coordinates(field))
      attributes["coordinates"] = fmt::format("{}", fmt::join(labels, " "));
    const uint64_t components = components_of(field.dtype);
    declare(field.name,
            {on_all_axes(variable, variable.step_axis, variable.axes, variable.component_axis),
             on_all_axes<uint64_t>(variable, steps, own_axes(field, field.shape), components),
             on_all_axes<uint64_t>(variable, 1, own_axes(field, variable.tile), components),
             numpy_type(variable.dtype), fill_value_of(variable)},
            attributes);
  }

  void declare(const std::string& name, ArrayLayout layout, Json attributes) {
    const std::string folder = file_name_for(name);
    const Json compressor =
        chunks_ == ZarrChunks::kZstd ? Json{{"id", "zstd"}, {"level", kZstdLevel}} : Json();
    metadata_[folder + "/.zarray"] = {
        {"zarr_format", 2},         {"shape", layout.shape}, {"chunks", layout.chunk},
        {"dtype", layout.type},     {"order", "C"},          {"fill_value", layout.fill_value},
        {"compressor", compressor}, {"filters", nullptr}};
    for (std::string& axis : layout.axes) axis = file_name_for(axis);
    attributes["_ARRAY_DIMENSIONS"] = layout.axes;
    if (!layout.fill_value.is_null()) attributes["_FillValue"] = layout.fill_value;
    metadata_[folder + "/.zattrs"] = for_netcdf(attributes, layout.type);
  }

  Result<> write_metadata() {
    metadata_[".zattrs"] = for_netcdf(describe(dataset_.attributes));
    metadata_[".zattrs"]["simulation"] = dataset_.name;
    metadata_[".zgroup"] = {{"zarr_format", 2}};
    Json files = metadata_;
    files[".zmetadata"] = {{"zarr_consolidated_format", 1}, {"metadata", metadata_}};
    for (const auto& [name, contents] : files.items()) {
      // Zarr's Python reader takes its metadata for ASCII.
      const std::string text = contents.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
      if (Result<> done = write_new_file(folder_ / name, {bytes_of(text)}); !done) return done;
    }
    return {};
  }

  const Dataset& dataset_;
  fs::path folder_;
  ZarrChunks chunks_;
  std::vector<std::vector<size_t>> positions_;  // Dataset::positions_of() each variable.
  Json metadata_;
};

}  // namespace

Result<> export_zarr(const Dataset& dataset, const fs::path& folder, ZarrChunks chunks,
                     const Progress& progress) {
  if (Result<> alike = check_decoded_alike(dataset); !alike) return alike;
  return fill_new_folder(folder, [&] { return ZarrWriter(dataset, folder, chunks).write(progress); });
}

}  // namespace tp
