#include "results/export/netcdf/header.hpp"

#include <fmt/format.h>
#include <hdf5.h>
#include <netcdf.h>

#include <cerrno>
#include <cmath>
#include <cstring>
#include <set>

#include "common/format/axes.hpp"
#include "results/export/arrays.hpp"
#include "results/export/chunks.hpp"
#include "results/reader/units.hpp"

namespace tp::netcdf {
namespace {

// CDO reads a level at a time, and inflates every chunk that it touches. Smaller chunks compress badly.
constexpr uint64_t kSmallChunkBytes = 32 << 10;

nc_type type_of(Dtype dtype) {
  constexpr std::array kTypes{NC_FLOAT,  NC_DOUBLE, NC_BYTE, NC_UBYTE, NC_SHORT,
                              NC_USHORT, NC_INT,    NC_UINT, NC_INT64, NC_UINT64};
  return is_bool(dtype) ? NC_BYTE : kTypes.at(static_cast<size_t>(scalar_of(dtype)));
}

// Turns the texts of one namespace into distinct names that netCDF takes. Those that it takes stay as they
// are.
class LegalNames {
 public:
  void keep(const std::string& text) {
    if (legal(text) == text) names_[text] = *taken_.insert(text).first;
  }
  const std::string& of(const std::string& text) {
    if (!names_.contains(text)) names_[text] = fresh(text);
    return names_[text];
  }
  std::string fresh(const std::string& text) {
    std::string name = legal(text);
    while (!taken_.insert(name).second) name += '_';
    return name;
  }

 private:
  static std::string legal(std::string text) {
    const auto is_barred = [](unsigned char c) { return c < ' ' || c == 0x7F || c == '/'; };
    std::ranges::replace_if(text, is_barred, '_');
    if (text.ends_with(' ')) text.back() = '_';
    const auto first = static_cast<unsigned char>(text[0]);
    if (std::isalnum(first) == 0 && first < 0x80 && first != '_') text = fmt::format("n{}", text);
    for (const char* hdf5s : {"CLASS", "NAME", "DIMENSION_LIST", "REFERENCE_LIST"}) {
      if (text == hdf5s) text += '_';
    }
    return text;
  }

  std::set<std::string> taken_;
  std::map<std::string, std::string> names_;
};

bool can_hold(Dtype dtype, double value) {
  return with_scalar(dtype, [&]<class T>(T) {
    using Limits = std::numeric_limits<T>;
    return value >= static_cast<double>(Limits::lowest()) && value < static_cast<double>(Limits::max()) + 1 &&
           (!Limits::is_integer || value == std::trunc(value));
  });
}

std::optional<double> fill_value_of(const Variable& variable) {
  if (!variable.masked) return std::nullopt;
  for (const double mark : marks_of_numbers(variable.field)) {
    if (is_integer(variable.dtype) ? can_hold(variable.dtype, mark) : !std::isnan(mark)) return mark;
  }
  if (is_integer(variable.dtype) || holds_coordinates(variable.field)) return std::nullopt;
  return NC_FILL_DOUBLE;  // The same number as NC_FILL_FLOAT.
}

// To netCDF a length of 0 means a record dimension, and NCO crashes on a second.
Point shape_of(const Variable& variable) {
  Point shape = variable.shape();
  std::ranges::replace(shape, 0, 1);
  return shape;
}

Point chunk_of(const Variable& variable) {
  Box chunk = Box::of({}, variable.tile);
  if (chunk.stack.grids() > 1) return variable.tile;
  const uint64_t all = std::exchange(chunk.extent[0], 1);
  const size_t size = size_of(scalar_of(variable.dtype));
  while (chunk.extent[0] < all && (chunk.cells() * size < kSmallChunkBytes || all % chunk.extent[0] != 0))
    ++chunk.extent[0];
  return chunk.lengths();
}

std::string component_name(const FieldSpec& field, size_t component) {
  const size_t parts = is_complex(field.dtype) ? 2 : 1;
  std::string name = field.name;
  if (values_in(field.dtype) > 1) name += fmt::format("_{}", component / parts);
  if (parts > 1) name += component % 2 == 0 ? "_real" : "_imag";
  return name;
}

// CF wants these in the type of the values that they describe.
bool is_in_values_type(const std::string& name) {
  return name == "missing_value" || name == "valid_min" || name == "valid_max" || name == "valid_range" ||
         name == "flag_values" || name == "flag_masks";
}

// Goes on defining after a failure, and reports the first. But the library crashes if it is to write again.
class HeaderWriter {
 public:
  explicit HeaderWriter(const Dataset& dataset) : dataset_(dataset), coordinates_(coordinates_of(dataset)) {
    for (const Variable& variable : dataset.variables) names_.keep(variable.field.name);
    for (const Axis& axis : dataset.axes) names_.keep(axis.name);
    for (const Coordinate& coordinate : coordinates_) names_.keep(coordinate.name);
  }

  Result<std::vector<StoredVariable>> write(const std::string& path) {
    check(nc_create(path.c_str(), NC_NETCDF4 | NC_CLOBBER, &file_), "the file");
    if (!outcome_) return fail(outcome_.error());
    define_dimension(dataset_.step_name, record_name(), NC_UNLIMITED);
    for (const Coordinate& coordinate : coordinates_) {
      std::visit([&](const auto& value_at) { write_coordinate(coordinate, value_at); }, coordinate.value_at);
    }
    std::vector<StoredVariable> stored(dataset_.variables.size());
    std::ranges::transform(dataset_.variables, stored.begin(),
                           [this](const Variable& variable) { return define_variable(variable); });
    put_attributes(NC_GLOBAL, global_attributes());
    if (outcome_) close();
    return outcome_.map([&] { return stored; });
  }

 private:
  void check(int status, const std::string& what) {
    if (status == NC_NOERR || !outcome_) return;
    // For these netCDF says "HDF error", or even "Permission denied".
    const bool is_disks = errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO;
    outcome_ = fail(Code::kUnavailable, "netCDF cannot write {}: {}", what,
                    is_disks ? std::strerror(errno) : nc_strerror(status));
  }

  // netCDF crashes if HDF5 fails to close the file, so the last reference is dropped here.
  void close() {
    hid_t file = 0;
    const bool is_held = H5Fget_obj_ids(H5F_OBJ_ALL, H5F_OBJ_FILE, 1, &file) == 1 && H5Iinc_ref(file) > 0;
    check(nc_close(file_), "the file");
    if (outcome_ && is_held) check(H5Fclose(file) < 0 ? NC_EHDFERR : NC_NOERR, "the file");
  }

  [[nodiscard]] const std::string& record_name() const {
    return dataset_.times_rise() ? dataset_.time_name : dataset_.step_name;
  }

  int define_dimension(const std::string& axis, const std::string& name, uint64_t size) {
    const auto [known, is_new] = dimensions_.emplace(axis, 0);
    if (is_new) check(nc_def_dim(file_, names_.of(name).c_str(), size, &known->second), name);
    return known->second;
  }

  template <class Value>
  void write_coordinate(const Coordinate& coordinate, const std::function<Value(uint64_t)>& value_at) {
    const std::string& name = coordinate.name;
    const int dimension = define_dimension(coordinate.axis, coordinate.axis, coordinate.size);
    const nc_type type = std::is_integral_v<Value> ? NC_INT64 : NC_DOUBLE;
    int id = 0;
    check(nc_def_var(file_, names_.of(name).c_str(), type, 1, &dimension, &id), name);
    if (name == record_name()) put_attributes(id, {{"axis", {.text = "T"}}});
    if (name == dataset_.time_name) put_attributes(id, {{"standard_name", {.text = "time"}}});
    put_attributes(id, coordinate.attributes);
    std::vector<Value> values(std::min(coordinate.size, kCoordinateChunk));
    for (size_t first = 0; outcome_ && first < coordinate.size; first += values.size()) {
      const size_t count = std::min(values.size(), coordinate.size - first);
      for (size_t i = 0; i < count; ++i) values[i] = value_at(first + i);
      check(nc_put_vara(file_, id, &first, &count, values.data()), name);
    }
  }

  // xarray reads `coordinates` here too. On a variable it makes CDO warn.
  Attributes global_attributes() {
    Attributes attributes = dataset_.attributes;
    attributes.emplace("Conventions", Attribute{.text = "CF-1.9"});
    attributes["simulation"] = {.text = dataset_.name};
    std::vector<std::string> labels{dataset_.step_name, dataset_.time_name, dataset_.cycle_name};
    std::erase_if(labels, [&](const std::string& label) { return label.empty() || label == record_name(); });
    for (const Track& track : dataset_.tracks) {
      if (!dataset_.variables.empty()) labels.push_back(track.name);  // Otherwise they are the data.
    }
    for (const Variable& variable : dataset_.variables) {
      std::ranges::copy_if(dataset_.coordinates_in(variable.field.attributes), std::back_inserter(labels),
                           std::bind_front(&HeaderWriter::is_moving_grid, this));
    }
    return with_coordinates(attributes, labels);
  }

  // CDO crashes on a variable that names one among its coordinates.
  [[nodiscard]] bool is_moving_grid(const std::string& name) const {
    return std::ranges::any_of(dataset_.variables, [&](const Variable& variable) {
      return variable.field.name == name && !variable.only_step && !variable.axes.empty();
    });
  }

  // Those given and those that the attributes name already, as the file calls them.
  Attributes with_coordinates(Attributes attributes, std::vector<std::string> names) {
    for (const std::string& name : dataset_.coordinates_in(attributes)) names.push_back(name);
    for (std::string& name : names) name = names_.of(name);
    set_coordinates(attributes, names);
    return attributes;
  }

  StoredVariable define_variable(const Variable& variable) {
    const FieldSpec& field = variable.field;
    StoredVariable stored{{},
                          fill_value_of(variable),
                          shape_of(variable),
                          chunk_of(variable),
                          dataset_.positions_of(variable).size()};
    std::vector<int> dimensions;
    std::vector<size_t> chunk = variable.on_axes(stored.chunk);
    if (!variable.only_step) {
      dimensions.push_back(dimensions_.at(variable.step_axis));
      chunk.insert(chunk.begin(), 1);
    }
    for (size_t axis = 0; axis < variable.axes.size(); ++axis) {
      const std::string& name = variable.axes[axis];
      dimensions.push_back(define_dimension(name, name, variable.on_axes(stored.shape)[axis]));
    }
    Attributes attributes = stored_attributes(dataset_, variable);
    std::vector<std::string> fixed = dataset_.coordinates_in(attributes);
    std::erase_if(fixed, std::bind_front(&HeaderWriter::is_moving_grid, this));
    set_coordinates(attributes, fixed);
    attributes = with_coordinates(attributes, {});
    // By these two, xarray restores the type.
    if (is_bool(variable.dtype)) attributes["dtype"] = {.text = "bool"};
    if (variable.kind == ArrayKind::kText) attributes["_Encoding"] = {.text = "utf-8"};
    const nc_type type = variable.kind == ArrayKind::kText ? NC_CHAR : type_of(variable.dtype);
    if (stored.fill_value && attributes.contains("missing_value"))
      attributes["missing_value"] = {.reals = {*stored.fill_value}};
    const size_t components = components_of(field.dtype);
    for (size_t component = 0; component < components; ++component) {
      const std::string wanted = component_name(field, component);
      const std::string name = components == 1 ? names_.of(wanted) : names_.fresh(wanted);
      int id = 0;
      check(
          nc_def_var(file_, name.c_str(), type, static_cast<int>(dimensions.size()), dimensions.data(), &id),
          name);
      if (!dimensions.empty()) {
        check(nc_def_var_chunking(file_, id, NC_CHUNKED, chunk.data()), name);
        check(nc_def_var_deflate(file_, id, /*shuffle=*/1, /*deflate=*/1, /*deflate_level=*/1), name);
      }
      check(stored.fill_value
                ? nc_put_att_double(file_, id, "_FillValue", type, 1, &*stored.fill_value)
                : nc_def_var_fill(file_, id, field.domain().cells() > 0 ? NC_NOFILL : NC_FILL, nullptr),
            name);
      Attributes own = attributes;
      if (name != wanted) own.emplace("long_name", Attribute{.text = wanted});
      if (components > 1) {
        own["tidepool_field"] = {.text = field.name};
        own["tidepool_component"] = {.integers = {static_cast<int64_t>(component)}};
      }
      put_attributes(id, own, variable.dtype);
      std::array<char, NC_MAX_NAME + 1> normalized{};  // netCDF stores names in Unicode's form NFC.
      check(nc_inq_varname(file_, id, normalized.data()), name);
      stored.names.emplace_back(normalized.data());
    }
    return stored;
  }

  void put_attributes(int id, const Attributes& attributes, std::optional<Dtype> values_type = {}) {
    LegalNames names;
    for (const auto& [name, attribute] : attributes) names.keep(name);
    for (const auto& [declared, attribute] : attributes) {
      const auto& [text, integers, reals, texts] = attribute;
      const char* name = names.of(declared).c_str();
      if (!texts.empty()) {
        std::vector<const char*> entries(texts.size());
        std::ranges::transform(texts, entries.begin(), &std::string::c_str);
        check(nc_put_att_string(file_, id, name, entries.size(), entries.data()),
              "the attribute " + declared);
        continue;
      }
      const auto fits = [&](auto value) { return can_hold(*values_type, static_cast<double>(value)); };
      nc_type type = integers.empty() ? NC_DOUBLE : NC_INT64;
      if (values_type && is_in_values_type(declared) && std::ranges::all_of(integers, fits) &&
          std::ranges::all_of(reals, fits))
        type = type_of(*values_type);
      check(!integers.empty() ? nc_put_att_long(file_, id, name, type, integers.size(), integers.data())
            : !reals.empty()  ? nc_put_att_double(file_, id, name, type, reals.size(), reals.data())
                              : nc_put_att_text(file_, id, name, text.size(), text.data()),
            "the attribute " + declared);
    }
  }

  const Dataset& dataset_;
  std::vector<Coordinate> coordinates_;
  LegalNames names_;                       // Of dimensions and variables.
  std::map<std::string, int> dimensions_;  // By the dataset's names.
  int file_ = 0;
  Result<> outcome_;
};

}  // namespace

Result<std::vector<StoredVariable>> write_header(const Dataset& dataset, const std::string& path) {
  return HeaderWriter(dataset).write(path);
}

}  // namespace tp::netcdf
