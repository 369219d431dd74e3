#include "results/export/zarr.hpp"

#include <fmt/format.h>
#include <zstd.h>

#include <cmath>
#include <limits>

#include "common/format/axes.hpp"
#include "results/export/arrays.hpp"
#include "results/export/chunks.hpp"
#include "results/export/default_fill.hpp"
#include "results/reader/describe.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr int kZstdLevel = 1;
constexpr double kNaN = std::numeric_limits<double>::quiet_NaN();

struct ArrayLayout {
  std::vector<std::string> axes;
  std::vector<uint64_t> shape;
  std::vector<uint64_t> chunk;
  std::string type;
  Json fill_value;
};

Json array_json(const ArrayLayout& layout, const Json& compressor) {
  return {{"zarr_format", 2},         {"shape", layout.shape}, {"chunks", layout.chunk},
          {"dtype", layout.type},     {"order", "C"},          {"fill_value", layout.fill_value},
          {"compressor", compressor}, {"filters", nullptr}};
}

// An entry for each axis of the variable's array.
template <class T>
std::vector<T> on_all_axes(const Variable& variable, T step, std::vector<T> own, T component) {
  if (variable.kind == ArrayKind::kText) own.clear();  // Its bytes are one value.
  if (!variable.only_step) own.insert(own.begin(), std::move(step));
  return with_component_axis(variable.dtype, std::move(own), std::move(component));
}

Json fill_value_of(const Variable& variable) {
  const Json real = json_number(variable.field.fill_value.value_or(kNaN));
  if (is_complex(variable.dtype)) return Json::array({real, real});
  if (!is_integer(variable.dtype)) return real;
  return variable.field.fill_value && variable.masked ? Json(static_cast<int64_t>(*variable.field.fill_value))
                                                      : Json();
}

// netCDF guesses an attribute's type from its JSON, unless this one tells it. It knows a fill value only by
// the attribute `_FillValue`, and only in the array's own type. xarray shows neither attribute.
Json for_netcdf(Json attributes, const std::string& array_type = {}) {
  Json types;
  for (const auto& [name, value] : attributes.items()) {
    const Json& first = value.is_array() && !value.empty() ? value.front() : value;
    if (name == "_FillValue") {
      types[name] = array_type;
    } else if (first.is_number()) {
      types[name] = first.is_number_float() ? "<f8" : "<i8";
    }
  }
  if (!types.empty()) attributes["_NCZARR_ATTR"] = {{"types", types}};
  return attributes;
}

// netCDF 4.9.0 has no filters, and takes packed bytes for values. But it refuses a store with an empty array,
// which later versions read. In a group of its own, xarray does not show it.
void add_guard(Json& files, std::string group) {
  while (files.contains(group + "/.zarray")) group += '_';
  files[group + "/.zgroup"] = {{"zarr_format", 2}};
  files[group + "/empty/.zarray"] = array_json({.shape = {0}, .chunk = {1}, .type = "|u1"}, nullptr);
  files[group + "/empty/.zattrs"]["_ARRAY_DIMENSIONS"] = {group};
}

// netCDF 4.9.0 crashes on an array with no axes, and this is its own way to write one. The chunk is the same,
// so the consolidated metadata, which xarray reads and netCDF does not, can still give it none.
void give_scalar_an_axis(Json& files, const std::string& folder) {
  Json& array = files[folder + "/.zarray"];
  if (!array["shape"].empty()) return;
  array["shape"] = array["chunks"] = Json::array({1});
  files[folder + "/.zattrs"]["_ARRAY_DIMENSIONS"] = {"_scalar_"};
}

class ZarrWriter {
 public:
  ZarrWriter(const Dataset& dataset, fs::path folder, ZarrChunks chunks)
      : dataset_(dataset),
        folder_(std::move(folder)),
        chunks_(chunks),
        watch_(dataset, [&](size_t at) { return !fill_value_of(dataset.variables[at]).is_null(); }) {}

  Result<> write(const Progress& progress) {
    const auto write_tile = [this](const TileValues& tile) {
      const Variable& variable = dataset_.variables[tile.variable];
      watch_.add(tile);
      const auto index = on_all_axes<uint64_t>(variable, tile.entry, variable.on_axes(tile.position), 0);
      return write_chunk(variable.field.name, index, tile.values.span());
    };
    if (Result<> done = for_each_tile(dataset_, write_tile, progress); !done) return done;
    for (const Coordinate& coordinate : coordinates_of(dataset_)) {
      const auto write_values = [&](const auto& value_at) { return write_coordinate(coordinate, value_at); };
      if (Result<> done = std::visit(write_values, coordinate.value_at); !done) return done;
    }
    for (const Variable& variable : dataset_.variables)
      declare_variable(variable, dataset_.positions_of(variable).size());
    return sync_tree(folder_).and_then([this] { return write_metadata(); });
  }

 private:
  Result<> write_chunk(const std::string& array, const std::vector<uint64_t>& index, ByteSpan values) const {
    const fs::path path =
        folder_ / file_name_for(array) / (index.empty() ? "0" : fmt::to_string(fmt::join(index, ".")));
    if (chunks_ == ZarrChunks::kPlain) return write_new_file(path, {values});
    const FreshBuffer packed(ZSTD_compressBound(values.size()));
    const size_t size =
        ZSTD_compress(packed.bytes.data(), packed.bytes.size(), values.data(), values.size(), kZstdLevel);
    if (ZSTD_isError(size) != 0) return fail(Code::kUnavailable, "zstd: {}", ZSTD_getErrorName(size));
    return write_new_file(path, {packed.bytes.first(size)});
  }

  // `value_at` returns double or int64_t.
  template <class ValueAt>
  Result<> write_coordinate(const Coordinate& coordinate, ValueAt value_at) {
    const std::string& name = coordinate.name;
    const uint64_t size = coordinate.size;
    using Value = decltype(value_at(0));
    std::vector<Value> chunk(std::clamp<uint64_t>(size, 1, kCoordinateChunk));
    for (uint64_t first = 0; first < size; first += chunk.size()) {
      for (uint64_t i = 0; i < chunk.size() && first + i < size; ++i) chunk[i] = value_at(first + i);
      if (Result<> done = write_chunk(name, {first / chunk.size()}, std::as_bytes(std::span(chunk))); !done) {
        return done;
      }
    }
    declare(name,
            {{coordinate.axis}, {size}, {chunk.size()}, std::is_integral_v<Value> ? "<i8" : "<f8", nullptr},
            describe(coordinate.attributes));
    return {};
  }

  void declare_variable(const Variable& variable, size_t steps) {
    const FieldSpec& field = variable.field;
    Attributes attributes = stored_attributes(dataset_, variable);
    if (file_name_for(field.name) != field.name)
      attributes.emplace("long_name", Attribute{.text = field.name});
    std::vector<std::string> labels = dataset_.coordinates_in(attributes);
    if (!holds_coordinates(field)) labels.insert(labels.end(), {dataset_.time_name, dataset_.cycle_name});
    labels.insert(labels.end(), variable.tracks.begin(), variable.tracks.end());
    std::erase(labels, "");
    for (std::string& label : labels) label = file_name_for(label);
    set_coordinates(attributes, labels);
    std::string type = numpy_type(variable.dtype);
    if (variable.kind == ArrayKind::kText) {
      type = fmt::format("|S{}", variable.tile.back());
      attributes["_Encoding"] = {.text = "utf-8"};
    }
    const uint64_t components = values_in(field.dtype);
    declare(field.name,
            {on_all_axes(variable, variable.step_axis, variable.axes, variable.component_axis),
             on_all_axes<uint64_t>(variable, steps, variable.on_axes(variable.shape()), components),
             on_all_axes<uint64_t>(variable, 1, variable.on_axes(variable.tile), components), type,
             fill_value_of(variable)},
            describe(attributes));
  }

  void declare(const std::string& name, ArrayLayout layout, Json attributes) {
    const std::string folder = file_name_for(name);
    const Json compressor =
        chunks_ == ZarrChunks::kZstd ? Json{{"id", "zstd"}, {"level", kZstdLevel}} : Json();
    metadata_[folder + "/.zarray"] = array_json(layout, compressor);
    for (std::string& axis : layout.axes) axis = file_name_for(axis);
    attributes["_ARRAY_DIMENSIONS"] = layout.axes;
    if (!layout.fill_value.is_null() && !layout.fill_value.is_array())
      attributes["_FillValue"] = layout.fill_value;
    metadata_[folder + "/.zattrs"] = for_netcdf(attributes, layout.type);
  }

  // netCDF reads an array's own metadata, and xarray the consolidated ones. So only netCDF is given a fill
  // value that no cell has, and xarray keeps the integers. If there is no such number, netCDF must refuse the
  // export.
  void keep_cells_from_default_fill(Json& files) const {
    for (size_t at = 0; at < dataset_.variables.size(); ++at) {
      if (!watch_.hides_a_cell(at)) continue;
      const Variable& variable = dataset_.variables[at];
      const std::optional<long double> unused = watch_.unused_number(at);
      if (!unused) {
        add_guard(files, "needs_netcdf_export");
        continue;
      }
      Json& attributes = files[file_name_for(variable.field.name) + "/.zattrs"];
      attributes["_FillValue"] =
          *unused < 0 ? Json(static_cast<int64_t>(*unused)) : Json(static_cast<uint64_t>(*unused));
      attributes["_NCZARR_ATTR"]["types"]["_FillValue"] = numpy_type(variable.dtype);
    }
  }

  Result<> write_metadata() {
    metadata_[".zattrs"] = for_netcdf(describe(dataset_.attributes));
    metadata_[".zattrs"]["simulation"] = dataset_.name;
    metadata_[".zgroup"] = {{"zarr_format", 2}};
    Json files = metadata_;
    if (chunks_ == ZarrChunks::kZstd) add_guard(files, "needs_zstd");
    keep_cells_from_default_fill(files);
    for (const Variable& variable : dataset_.variables)
      give_scalar_an_axis(files, file_name_for(variable.field.name));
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
  DefaultFillWatch watch_;
  Json metadata_;
};

}  // namespace

Result<> export_zarr(const Dataset& dataset, const fs::path& folder, ZarrChunks chunks,
                     const Progress& progress) {
  if (Result<> alike = check_decoded_alike(dataset); !alike) return alike;
  return fill_new_folder(folder, [&] { return ZarrWriter(dataset, folder, chunks).write(progress); });
}

}  // namespace tp
