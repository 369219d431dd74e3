// netCDF lays the file out. The chunks are then deflated on several threads and handed to HDF5 as they are,
// since its own filter runs zlib on one.
#include "results/export/netcdf/netcdf.hpp"

#include <hdf5.h>
#include <isa-l/igzip_lib.h>

#include <cmath>
#include <cstring>
#include <mutex>

#include "results/export/arrays.hpp"
#include "results/export/chunks.hpp"
#include "results/export/default_fill.hpp"
#include "results/export/netcdf/header.hpp"

namespace tp {
namespace {

using netcdf::StoredVariable;

// One component of `cells`, with one mark for no data, as HDF5's shuffle has it: every first byte, and so on.
template <class T>
void shuffle(const Variable& variable, std::optional<double> fill_value, ByteSpan cells, size_t component,
             std::span<uint8_t> into) {
  const size_t count = into.size() / sizeof(T);
  const size_t components = components_of(variable.dtype);
  std::vector<T> values(count);
  for (size_t i = 0; i < count; ++i)
    std::memcpy(&values[i], &cells[(i * components + component) * sizeof(T)], sizeof(T));
  if (fill_value) {
    const auto fill = static_cast<T>(*fill_value);
    const double missing =
        is_complex(variable.dtype) ? *fill_value : missing_value_of(variable.field).value_or(*fill_value);
    for (T& value : values) value = std::isnan(value) || static_cast<double>(value) == missing ? fill : value;
  }
  const auto* bytes = reinterpret_cast<const uint8_t*>(values.data());
  for (size_t i = 0; i < count; ++i) {
    for (size_t byte = 0; byte < sizeof(T); ++byte) into[byte * count + i] = bytes[i * sizeof(T) + byte];
  }
}

// Packs chunks of one size in zlib's format.
class Deflater {
 public:
  explicit Deflater(size_t size) : plain_(size), packed_(size + size / 8 + 1024) {}

  std::span<uint8_t> input() { return plain_; }

  Result<std::span<const uint8_t>> deflate() {
    isal_deflate_stateless_init(stream_.get());
    stream_->level = 1;
    stream_->level_buf = scratch_.data();
    stream_->level_buf_size = scratch_.size();
    stream_->gzip_flag = IGZIP_ZLIB;
    stream_->end_of_stream = 1;
    stream_->next_in = plain_.data();
    stream_->avail_in = plain_.size();
    stream_->next_out = packed_.data();
    stream_->avail_out = packed_.size();
    if (const int status = isal_deflate_stateless(stream_.get()); status != COMP_OK)
      return fail(Code::kUnavailable, "ISA-L cannot deflate a chunk: error {}", status);
    return std::span(packed_).first(stream_->total_out);
  }

 private:
  std::vector<uint8_t> plain_;
  std::vector<uint8_t> packed_;
  std::vector<uint8_t> scratch_ = std::vector<uint8_t>(ISAL_DEF_LVL1_DEFAULT);
  std::unique_ptr<isal_zstream> stream_ = std::make_unique<isal_zstream>();
};

// Gives the cause of the last call's failure.
Result<> check_hdf5(int64_t status) {
  if (status >= 0) return {};
  std::string cause;
  const auto innermost = [](unsigned depth, const H5E_error2_t* error, void* text) {
    if (depth == 0) *static_cast<std::string*>(text) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, innermost, &cause);
  std::erase(cause, '\n');
  return fail(Code::kUnavailable, "HDF5: {}", cause);
}

// An entry for each axis of the variable's arrays.
std::vector<hsize_t> on_file_axes(const Variable& variable, uint64_t step, const Point& cells) {
  std::vector<hsize_t> entries(cells.end() - variable.axes.size(), cells.end());
  if (!variable.only_step) entries.insert(entries.begin(), step);
  return entries;
}

class ValueWriter {
 public:
  ValueWriter(const Dataset& dataset, std::vector<StoredVariable> stored, DefaultFillWatch& watch)
      : dataset_(dataset), stored_(std::move(stored)), watch_(watch) {}

  Result<> write(const std::string& path, const Progress& progress) {
    const hid_t file = H5Fopen(path.c_str(), H5F_ACC_RDWR, H5P_DEFAULT);
    if (file < 0) return check_hdf5(file);
    Result<> done = open_arrays(file).and_then([&] {
      return for_each_tile(
          dataset_, [this](const TileValues& tile) { return write_tile(tile); }, progress);
    });
    for (const auto& [name, array] : arrays_) {
      if (Result<> closed = check_hdf5(H5Dclose(array)); done) done = closed;
    }
    const Result<> closed = check_hdf5(H5Fclose(file));
    return done ? closed : done;
  }

 private:
  Result<> open_arrays(hid_t file) {
    for (size_t number = 0; number < stored_.size(); ++number) {
      const Variable& variable = dataset_.variables[number];
      const auto shape = on_file_axes(variable, stored_[number].entries, stored_[number].shape);
      for (const std::string& name : stored_[number].names) {
        const hid_t array = H5Dopen2(file, name.c_str(), H5P_DEFAULT);
        if (array < 0) return check_hdf5(array);
        arrays_[name] = array;
        if (shape.empty()) continue;
        if (Result<> grown = check_hdf5(H5Dset_extent(array, shape.data())); !grown) return grown;
      }
    }
    return {};
  }

  // An array with no axes has no chunks, and shuffling leaves its one value as it is.
  Result<> write_chunk(hid_t array, const std::vector<hsize_t>& offset, Deflater& deflater) {
    return deflater.deflate().and_then([&](std::span<const uint8_t> packed) {
      const std::lock_guard lock(mutex_);
      H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);  // Each thread has its own setting.
      if (!offset.empty())
        return check_hdf5(H5Dwrite_chunk(array, H5P_DEFAULT, 0, offset.data(), packed.size(), packed.data()));
      const hid_t type = H5Dget_type(array);
      Result<> done =
          check_hdf5(H5Dwrite(array, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, deflater.input().data()));
      H5Tclose(type);
      return done;
    });
  }

  Result<> write_tile(const TileValues& tile) {
    watch_.add(tile);
    const Variable& variable = dataset_.variables[tile.variable];
    const StoredVariable& stored = stored_[tile.variable];
    const size_t chunk_bytes = Box::of({}, stored.chunk).cells() * size_of(variable.dtype);
    Deflater deflater(chunk_bytes / stored.names.size());
    constexpr size_t kPlanes = kStackAxes;
    Point start{};
    for (size_t axis = 0; axis < kMaxAxes; ++axis) start[axis] = tile.position[axis] * variable.tile[axis];
    std::vector<std::byte> masked;
    if (is_complex(variable.dtype)) masked.assign(tile.values.span().begin(), tile.values.span().end());
    mask_complex_values(variable.field, masked);
    for (ByteSpan rest = masked.empty() ? tile.values.span() : masked;
         !rest.empty() && start[kPlanes] < variable.field.shape[0];
         rest = rest.subspan(chunk_bytes), start[kPlanes] += stored.chunk[kPlanes]) {
      const auto offset = on_file_axes(variable, tile.entry, start);
      for (size_t component = 0; component < stored.names.size(); ++component) {
        with_scalar(variable.dtype, [&]<class T>(T) {
          shuffle<T>(variable, stored.fill_value, rest, component, deflater.input());
        });
        Result<> done = write_chunk(arrays_.at(stored.names[component]), offset, deflater);
        if (!done) return done;
      }
    }
    return {};
  }

  const Dataset& dataset_;
  std::vector<StoredVariable> stored_;
  DefaultFillWatch& watch_;
  std::map<std::string, hid_t> arrays_;
  std::mutex mutex_;  // Not every build of HDF5 is thread-safe.
};

// Gives the variables of which netCDF's default fill value hides a cell.
Result<std::vector<size_t>> write_file(const Dataset& dataset, const std::string& path,
                                       const Progress& progress) {
  const Result<std::vector<StoredVariable>> stored = netcdf::write_header(dataset, path);
  if (!stored) return fail(stored.error());
  DefaultFillWatch watch(dataset, [&](size_t at) { return (*stored)[at].fill_value.has_value(); });
  return ValueWriter(dataset, *stored, watch).write(path, progress).map([&] {
    std::vector<size_t> hidden;
    for (size_t at = 0; at < stored->size(); ++at) {
      if (watch.hides_a_cell(at)) hidden.push_back(at);
    }
    return hidden;
  });
}

// No cell has the default of a wider type. Naming another fill value would make xarray turn them into floats.
Result<Dataset> with_wider_types(Dataset dataset, std::span<const size_t> variables) {
  for (const size_t at : variables) {
    Variable& variable = dataset.variables[at];
    const size_t size = size_of(scalar_of(variable.dtype));
    if (size == sizeof(int64_t)) {
      return fail(
          Code::kInvalid,
          "'{}' has the value {:.0f}, which netCDF's tools take for no data in {}: export it with --zarr, "
          "or choose other fields with --field",
          variable.field.name, default_fill_of(variable.dtype), name_of(variable.dtype));
    }
    variable.field.attributes["declared_type"] = {.text = name_of(variable.dtype)};
    constexpr std::array kWider{Dtype::kInt16, Dtype::kInt32, Dtype::kInt64};
    variable.dtype = with_components(kWider.at(size / 2), components_of(variable.dtype));
  }
  return dataset;
}

}  // namespace

Result<> export_netcdf(const Dataset& dataset, const std::filesystem::path& file, const Progress& progress) {
  if (Result<> alike = check_decoded_alike(dataset); !alike) return alike;
  H5dont_atexit();  // Its handler crashes on a file that could not be closed, as on a full disk.
  ::setenv("HDF5_USE_FILE_LOCKING", "FALSE", 1);  // The file is ours alone, and Lustre may have no locks.
  return fill_new_file(file, [&](const std::string& path) {
    const Result<std::vector<size_t>> hidden = write_file(dataset, path, progress);
    if (!hidden) return Result<>(fail(hidden.error()));
    if (hidden->empty()) return Result<>();
    return with_wider_types(dataset, *hidden)
        .and_then([&](const Dataset& wider) { return write_file(wider, path, progress); })
        .map([](const std::vector<size_t>& /*none*/) {});
  });
}

}  // namespace tp
