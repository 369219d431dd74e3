// The errors, arrays and fields of the C++ interface. Include <tidepool/tidepool.hpp>.
#pragma once

#include <tidepool/tidepool.h>

#include <algorithm>
#include <array>
#include <bit>
#include <complex>
#include <concepts>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

namespace tidepool {

class Error : public std::runtime_error {
 public:
  Error(tidepool_status status, const std::string& message) : std::runtime_error(message), status_(status) {}
  [[nodiscard]] tidepool_status status() const { return status_; }

 private:
  tidepool_status status_;
};

inline void check(tidepool_status status) {
  if (status != TIDEPOOL_OK) throw Error(status, tidepool_last_error());
}

// One integer for each of one to five axes, such as {nz, ny, nx}.
class Axes {
 public:
  template <std::integral... Integers>
  requires(sizeof...(Integers) >= 1 && sizeof...(Integers) <= TIDEPOOL_MAX_AXES) Axes(Integers... values)
      : values_{static_cast<int64_t>(values)...}, size_(sizeof...(values)) {}

  [[nodiscard]] int size() const { return size_; }
  int64_t operator[](int axis) const { return values_[axis]; }
  int64_t& operator[](int axis) { return values_[axis]; }

  // Into the two members that a C struct has for them.
  void copy_to(int64_t (&first)[3], int64_t (&more)[2], int64_t unit = 1) const {
    for (int axis = 0; axis < size_; ++axis) (axis < 3 ? first[axis] : more[axis - 3]) = values_[axis] * unit;
  }

  void require_size(int size, const char* what) const {
    if (size != size_)
      throw Error(TIDEPOOL_INVALID, std::string(what) + " has the wrong number of dimensions");
  }

 private:
  std::array<int64_t, TIDEPOOL_MAX_AXES> values_;
  int size_;
};

template <class T>
concept Value = std::same_as<T, float> || std::same_as<T, double> ||(std::integral<T> && sizeof(T) <= 8) ||
                std::same_as<T, std::complex<float>> || std::same_as<T, std::complex<double>>;

template <Value T>
constexpr tidepool_dtype dtype_of() {
  if (std::floating_point<T>) return sizeof(T) == 4 ? TIDEPOOL_FLOAT32 : TIDEPOOL_FLOAT64;
  if (std::same_as<T, bool>) return TIDEPOOL_BOOL;
  if (!std::integral<T>) return sizeof(T) == 8 ? TIDEPOOL_COMPLEX64 : TIDEPOOL_COMPLEX128;
  return static_cast<tidepool_dtype>((std::is_signed_v<T> ? TIDEPOOL_INT8 : TIDEPOOL_UINT8) +
                                     2 * std::countr_zero(sizeof(T)));
}

// A view of a solver's array.
template <Value T>
class Array {
 public:
  // Contiguous, with the last axis varying fastest.
  Array(const T* data, Axes shape) : data_(data), shape_(shape), strides_(shape) {
    strides_[shape.size() - 1] = 1;
    for (int axis = shape.size() - 1; axis > 0; --axis) strides_[axis - 1] = strides_[axis] * shape[axis];
  }
  // `strides` count values. They may be negative, and all but one may be 0.
  Array(const T* data, Axes shape, Axes strides) : data_(data), shape_(shape), strides_(strides) {
    strides.require_size(shape.size(), "strides");
    bool has_stride = false;
    bool has_neighbours = false;
    bool is_empty = false;
    for (int axis = 0; axis < shape.size(); ++axis) {
      has_stride |= strides[axis] != 0;
      has_neighbours |= shape[axis] > 1;
      is_empty |= shape[axis] == 0;
    }
    // To the C interface they would stand for a contiguous array.
    if (!has_stride && has_neighbours && !is_empty)
      throw Error(TIDEPOOL_INVALID, "the strides are all 0: repeat the value along one axis");
  }
  // Contiguous, with the first axis varying fastest.
  static Array fortran_order(const T* data, Axes shape) {
    Axes strides = shape;
    strides[0] = 1;
    for (int axis = 1; axis < shape.size(); ++axis) strides[axis] = strides[axis - 1] * shape[axis - 1];
    return {data, shape, strides};
  }

  // Each cell is `count` values that lie next to each other, as in u[nz][ny][nx][3]. Call it before
  // interior().
  [[nodiscard]] Array interleaved(int64_t count) const {
    Array cells = components(count, 1);
    for (int axis = 0; axis < shape_.size(); ++axis) cells.strides_[axis] *= count;
    return cells;
  }
  // This is the first of `count` components, which lie `stride` values apart: nz * ny * nx in
  // u[3][nz][ny][nx].
  [[nodiscard]] Array components(int64_t count, int64_t stride) const {
    if (count < 1 || stride == 0) throw Error(TIDEPOOL_INVALID, "components need a count and a stride");
    Array cells = *this;
    cells.components_ = count;
    cells.component_stride_ = stride;
    return cells;
  }

  // Without `ghosts` layers of cells on every side.
  [[nodiscard]] Array interior(int64_t ghosts) const {
    Array inner = *this;
    for (int axis = 0; axis < shape_.size(); ++axis) {
      if (ghosts < 0 || 2 * ghosts > shape_[axis])
        throw Error(TIDEPOOL_INVALID, "the ghost layers do not fit");
      inner.data_ += ghosts * strides_[axis];
      inner.shape_[axis] -= 2 * ghosts;
    }
    return inner;
  }

  // Sets the members of `block` that describe its values.
  void describe(tidepool_block& block) const {
    block.dimensions = shape_.size();
    shape_.copy_to(block.shape, block.more_shape);
    strides_.copy_to(block.strides, block.more_strides, sizeof(T));
    block.values = data_;
    block.dtype = dtype_of<T>();
    block.components = components_;
    block.component_stride = component_stride_ * static_cast<int64_t>(sizeof(T));
  }

 private:
  const T* data_;
  Axes shape_;
  Axes strides_;
  int64_t components_ = 1;
  int64_t component_stride_ = 1;
};

// Text, a number, or several of either. See tidepool_attribute.
class Attribute {
 public:
  Attribute(std::string text) : texts_{std::move(text)} {}
  Attribute(const char* text) : texts_{text} {}
  Attribute(std::integral auto number) : integers_{as_int64(number)} {}
  Attribute(std::floating_point auto number) : reals_{static_cast<double>(number)} {}
  Attribute(std::vector<std::string> texts) : texts_(std::move(texts)) {}
  template <std::integral T>
  Attribute(const std::vector<T>& numbers) {
    for (const T number : numbers) integers_.push_back(as_int64(number));
  }
  template <std::floating_point T>
  Attribute(const std::vector<T>& numbers) : reals_(numbers.begin(), numbers.end()) {}

  // Appends entries that point into this and `name`.
  void describe(const std::string& name, std::vector<tidepool_attribute>& entries) const {
    for (const std::string& text : texts_)
      entries.push_back({name.c_str(), text.c_str(), nullptr, nullptr, texts_.size()});
    if (!texts_.empty()) return;
    entries.push_back({name.c_str(), nullptr, integers_.empty() ? nullptr : integers_.data(),
                       reals_.empty() ? nullptr : reals_.data(), integers_.size() + reals_.size()});
  }

 private:
  template <std::integral T>
  static int64_t as_int64(T number) {
    const auto kept = static_cast<int64_t>(+number);
    if (static_cast<T>(kept) == number && (kept > 0) == (number > T{})) return kept;
    throw Error(TIDEPOOL_INVALID, "an attribute's integers must fit int64_t: give a larger one as a text");
  }

  std::vector<std::string> texts_;
  std::vector<int64_t> integers_;
  std::vector<double> reals_;
};

using Attributes = std::map<std::string, Attribute>;

// One value for each of up to five axes, in braces or in an array.
template <class T>
struct PerAxis : std::array<T, TIDEPOOL_MAX_AXES> {
  PerAxis(T a = {}, T b = {}, T c = {}, T d = {}, T e = {})
      : std::array<T, TIDEPOOL_MAX_AXES>{a, b, c, d, e} {}
  template <size_t kSize>
  requires(kSize <= TIDEPOOL_MAX_AXES) PerAxis(const std::array<T, kSize>& values) : PerAxis() {
    std::ranges::copy(values, this->begin());
  }

  // For double braces, as std::array takes them. {{"lat", "lon"}} would otherwise be one string.
  struct Inner {
    Inner(T a, T b, T c = {}, T d = {}, T e = {}) : values{a, b, c, d, e} {}
    std::array<T, TIDEPOOL_MAX_AXES> values;
  };
  PerAxis(std::initializer_list<Inner> inner) : PerAxis(inner.begin()->values) {}
};

// See tidepool_field. Set exactly one of the three errors, or `lossless`. Integers need none.
struct Field {
  std::string name;
  Axes shape{0};
  tidepool_dtype dtype = TIDEPOOL_FLOAT32;
  int64_t blocks = 1;
  double abs_error = 0;
  double rel_error = 0;
  double pointwise_error = 0;
  bool lossless = false;
  tidepool_codec codec = TIDEPOOL_CODEC_FAST;
  int64_t every = 1;
  std::optional<double> fill_value{};
  bool holes = false;
  std::string units{};
  PerAxis<double> origin{};
  PerAxis<double> spacing{1, 1, 1, 1, 1};
  std::optional<double> features_above{};
  bool pictures = false;
  std::vector<std::string> plugins{};
  int32_t components = 1;
  bool is_static = false;
  PerAxis<std::string> axes{};
  Attributes attributes{};
  bool as_float32 = false;
  int32_t nodal = 0;
  int32_t periodic = 0;
  int64_t mean_over = 0;
  int64_t variance_over = 0;
  int64_t min_over = 0;
  int64_t max_over = 0;
  bool drop_snapshots = false;
};

// A field that the pool computes from each step, as the simulation NAME.derived. See tidepool_field.
struct Derived {
  std::string name;
  std::string expression;
  double abs_error = 0;  // With none of the three, it is lossless.
  double rel_error = 0;
  double pointwise_error = 0;
  tidepool_codec codec = TIDEPOOL_CODEC_FAST;
  std::string units{};
  std::optional<double> features_above{};
  bool pictures = false;
  std::vector<std::string> plugins{};
  Attributes attributes{};
  int64_t mean_over = 0;
  int64_t variance_over = 0;
  int64_t min_over = 0;
  int64_t max_over = 0;
  bool drop_snapshots = false;
  bool store = true;  // Else only its analyses are kept.
};

struct Declaration {
  std::string name;
  std::optional<std::string> run{};
  int64_t first_step = 0;
  int64_t step_stride = 1;
  std::vector<Field> fields{};
  Attributes attributes{};
  int64_t writer = 0;  // For whole steps, these two take the place of the fields.
  int64_t writers = 0;
  double expire_after = 0;  // Seconds.
  int64_t keep_last = 0;
  std::vector<Derived> derive{};
  std::string keep_if{};  // Unless empty, the pool drops the values of each step of which this is false.
};

// The solver's own names for a step.
struct Label {
  std::optional<int64_t> cycle{};
  std::optional<double> time{};
};

// After the last two, tidepool_last_error() says why.
enum class Outcome { kSaved = TIDEPOOL_OK, kBusy = TIDEPOOL_BUSY, kInDoubt = TIDEPOOL_IN_DOUBT };

namespace detail {

inline Outcome outcome_of(tidepool_status status) {
  if (status != TIDEPOOL_BUSY && status != TIDEPOOL_IN_DOUBT) check(status);
  return static_cast<Outcome>(status);
}

template <class T>
const T* address_of(const std::optional<T>& value) {
  return value ? &*value : nullptr;
}

template <Value T>
tidepool_block c_block(int64_t step, const std::string& field, int64_t number, Axes start,
                       const Array<T>& data, const Label& label) {
  tidepool_block block{};
  block.struct_size = sizeof block;
  block.step = step;
  block.field = field.c_str();
  block.block = number;
  block.cycle = address_of(label.cycle);
  block.time = address_of(label.time);
  data.describe(block);
  start.require_size(static_cast<int>(block.dimensions), "start");
  start.copy_to(block.start, block.more_start);
  return block;
}

inline std::vector<tidepool_attribute> c_attributes(const Attributes& given) {
  std::vector<tidepool_attribute> described;
  for (const auto& [name, attribute] : given) attribute.describe(name, described);
  return described;
}

struct FieldLists {
  std::vector<const char*> plugins;
  std::vector<tidepool_attribute> attributes;

  void fill(const auto& given) {
    attributes = c_attributes(given.attributes);
    for (const std::string& plugin : given.plugins) plugins.push_back(plugin.c_str());
    plugins.push_back(nullptr);
  }
};

// The result points into both arguments, here and below.
inline tidepool_field c_derived(const Derived& given, FieldLists& lists) {
  lists.fill(given);
  tidepool_field field{};
  field.struct_size = sizeof field;
  field.name = given.name.c_str();
  field.abs_error = given.abs_error;
  field.rel_error = given.rel_error;
  field.pointwise_error = given.pointwise_error;
  field.codec = given.codec;
  field.pictures = given.pictures ? 1 : 0;
  field.units = given.units.c_str();
  field.features_above = address_of(given.features_above);
  field.plugins = lists.plugins.data();
  field.attributes = lists.attributes.data();
  field.attribute_count = lists.attributes.size();
  field.drop_snapshots = given.drop_snapshots ? 1 : 0;
  field.mean_over = given.mean_over;
  field.variance_over = given.variance_over;
  field.min_over = given.min_over;
  field.max_over = given.max_over;
  field.expression = given.expression.c_str();
  field.analyses_only = given.store ? 0 : 1;
  return field;
}

inline tidepool_field c_field(const Field& given, FieldLists& lists) {
  lists.fill(given);
  const auto& [plugins, attributes] = lists;
  return {.struct_size = sizeof(tidepool_field),
          .name = given.name.c_str(),
          .dtype = given.dtype,
          .dimensions = given.shape.size(),
          .shape = {given.shape[0], given.shape[1], given.shape[2]},
          .blocks = given.blocks,
          .abs_error = given.abs_error,
          .rel_error = given.rel_error,
          .pointwise_error = given.pointwise_error,
          .lossless = given.lossless ? 1 : 0,
          .codec = given.codec,
          .every = given.every,
          .fill_value = address_of(given.fill_value),
          .holes = given.holes ? 1 : 0,
          .pictures = given.pictures ? 1 : 0,
          .units = given.units.c_str(),
          .origin = {given.origin[0], given.origin[1], given.origin[2]},
          .spacing = {given.spacing[0], given.spacing[1], given.spacing[2]},
          .features_above = address_of(given.features_above),
          .plugins = plugins.data(),
          .components = given.components,
          .is_static = given.is_static ? 1 : 0,
          .axes = {given.axes[0].c_str(), given.axes[1].c_str(), given.axes[2].c_str()},
          .attributes = attributes.data(),
          .attribute_count = attributes.size(),
          .more_shape = {given.shape[3], given.shape[4]},
          .more_origin = {given.origin[3], given.origin[4]},
          .more_spacing = {given.spacing[3], given.spacing[4]},
          .more_axes = {given.axes[3].c_str(), given.axes[4].c_str()},
          .as_float32 = given.as_float32 ? 1 : 0,
          .nodal = given.nodal,
          .periodic = given.periodic,
          .drop_snapshots = given.drop_snapshots ? 1 : 0,
          .mean_over = given.mean_over,
          .variance_over = given.variance_over,
          .min_over = given.min_over,
          .max_over = given.max_over,
          .expression = nullptr,
          .analyses_only = 0};
}

}  // namespace detail

}  // namespace tidepool
