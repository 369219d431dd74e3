#include "front/capi/arguments.hpp"

#include <cstring>

#include "common/format/axes.hpp"
#include "common/format/narrowing.hpp"
#include "common/format/text.hpp"
#include "front/capi/structs.hpp"

namespace tp::capi {
namespace {

Result<> check_range(std::string_view what, int64_t value, int64_t low, int64_t high) {
  if (value >= low && value <= high) return {};
  return fail(Code::kInvalid, "{} is {}, but must be from {} to {}", what, value, low, high);
}

Result<> set_bound(const tidepool_field& given, FieldSpec& field) {
  int stated = given.lossless != 0 ? 1 : 0;
  for (const auto& [kind, error] : {std::pair(BoundKind::kAbsolute, given.abs_error),
                                    std::pair(BoundKind::kRangeRelative, given.rel_error),
                                    std::pair(BoundKind::kPointwise, given.pointwise_error)}) {
    if (error == 0) continue;
    ++stated;
    field.bound = kind;
    field.error = error;
  }
  if (stated == 1 || (stated == 0 && is_integer(field.dtype))) return {};
  return fail(Code::kInvalid,
              "give exactly one of abs_error, rel_error, pointwise_error and lossless, not {}", stated);
}

template <class T>
std::array<T, kMaxAxes> joined(const T (&first)[3], const T (&more)[2]) {
  return {first[0], first[1], first[2], more[0], more[1]};
}

// `bits` has 1 << axis for each, or is -1 for all.
Result<> set_along_axes(const char* what, int32_t bits, const FieldSpec& field, std::array<bool, 3>& flags) {
  auto others = static_cast<uint32_t>(bits);
  for (size_t axis = field.outer.size(); axis < field.rank(); ++axis) {
    flags[axis + 3 - field.rank()] = (others & 1U << axis) != 0;
    others &= ~(1U << axis);
  }
  if (others == 0 || bits == -1) return {};
  return fail(Code::kInvalid, "it can be {} only along its last three axes", what);
}

Result<> set_over_time(const tidepool_field& given, OverTime& over_time) {
  constexpr std::array kOptions{"mean_over", "variance_over", "min_over", "max_over"};
  const std::array windows{given.mean_over, given.variance_over, given.min_over, given.max_over};
  for (size_t each = 0; each < windows.size(); ++each) {
    if (Result<> fits = check_range(kOptions[each], windows[each], 0, kMaxWindowSteps); !fits) return fits;
    over_time.windows[each] = windows[each];
  }
  over_time.drops_snapshots = given.drop_snapshots != 0;
  return {};
}

Result<> set_grid(const tidepool_field& given, FieldSpec& field) {
  const auto shape = joined(given.shape, given.more_shape);
  const auto origin = joined(given.origin, given.more_origin);
  const auto spacing = joined(given.spacing, given.more_spacing);
  const auto names = joined(given.axes, given.more_axes);
  const bool spaced = std::any_of(spacing.begin(), spacing.begin() + given.dimensions, std::identity());
  std::array<FieldAxis, kMaxAxes> axes;
  for (int axis = 0; axis < given.dimensions; ++axis) {
    if (shape[axis] < 1) return fail(Code::kInvalid, "the shape has {} cells on an axis", shape[axis]);
    axes[axis] = {names[axis] == nullptr ? "" : names[axis], static_cast<uint64_t>(shape[axis]), origin[axis],
                  spaced ? spacing[axis] : 1};
  }
  set_axes(field, std::span(axes).first(given.dimensions));
  return set_along_axes("nodal", given.nodal, field, field.nodal).and_then([&] {
    return set_along_axes("periodic", given.periodic, field, field.periodic);
  });
}

bool starts_with_texts(std::span<const tidepool_attribute> notes) {
  const tidepool_attribute& first = notes.front();
  if (first.count < 2 || first.count > notes.size()) return false;
  return std::ranges::all_of(notes.first(first.count), [&](const tidepool_attribute& note) {
    return note.text != nullptr && note.name != nullptr && std::strcmp(note.name, first.name) == 0;
  });
}

}  // namespace

Result<Dtype> convert_type(int64_t dtype, int64_t components) {
  if (components == 0) components = 1;
  return check_range("dtype", dtype, 0, kPublicTypes.size() - 1).and_then([&] {
    const Dtype one = kPublicTypes.at(dtype);
    return check_range("the number of components", components, 1, kMaxComponents / components_of(one))
        .map([&] { return with_values(one, components); });
  });
}

Result<> set_attributes(const tidepool_attribute* given, size_t count, Attributes& attributes) {
  if (given == nullptr && count > 0) return null_argument("attributes");
  for (std::span rest(given, count); !rest.empty(); rest = rest.subspan(1)) {
    const tidepool_attribute& note = rest.front();
    if (note.name == nullptr) return null_argument("an attribute's name");
    const auto refuse = [&](const char* cause) {
      return fail(Code::kInvalid, "attribute {} {}", quoted_text(note.name), cause);
    };
    const std::array<const void*, 3> values{note.text, note.integers, note.reals};
    if (std::ranges::count(values, nullptr) != 2)
      return refuse("needs exactly one of text, integers and reals");
    const size_t numbers = std::max<size_t>(note.count, 1);
    if (note.text == nullptr && numbers > kMaxAttributeBytes / sizeof(double)) {
      return refuse("has too many numbers: send large tables as static fields");
    }
    const auto [entry, is_new] = attributes.try_emplace(note.name);
    if (!is_new) return refuse("is given twice");
    if (starts_with_texts(rest)) {
      for (const tidepool_attribute& each : rest.first(note.count))
        entry->second.texts.emplace_back(each.text);
      rest = rest.subspan(note.count - 1);
    } else if (note.text != nullptr) {
      entry->second.text = note.text;
    }
    if (note.integers != nullptr) entry->second.integers.assign(note.integers, note.integers + numbers);
    if (note.reals != nullptr) entry->second.reals.assign(note.reals, note.reals + numbers);
  }
  return {};
}

Result<FieldSpec> convert_field(const tidepool_field& given) {
  if (given.expression != nullptr || given.analyses_only != 0)
    return fail(Code::kInvalid,
                "expression and analyses_only are for derived fields, which are declared at open");
  const Result<Dtype> dtype = convert_type(given.dtype, given.components);
  if (!dtype) return fail(dtype.error());
  FieldSpec field{.name = given.name,
                  .dtype = *dtype,
                  .blocks = static_cast<uint32_t>(given.blocks),
                  .every = given.every == 0 ? 1 : static_cast<uint32_t>(given.every),
                  .codec = static_cast<CodecMode>(given.codec),
                  .fill_value = optional_at(given.fill_value),
                  .holes = given.holes != 0,
                  .units = given.units == nullptr ? "" : given.units,
                  .features_above = optional_at(given.features_above),
                  .pictures = given.pictures != 0,
                  .is_static = given.is_static != 0};
  for (const char* const* plugin = given.plugins; plugin != nullptr && *plugin != nullptr; ++plugin) {
    field.plugins.emplace_back(*plugin);
  }
  for (const Result<>& checked :
       {check_range("the number of dimensions", given.dimensions, 1, kMaxAxes),
        check_range("codec", given.codec, TIDEPOOL_CODEC_FAST, TIDEPOOL_CODEC_WAVE),
        check_range("blocks", given.blocks, 1, kMaxBlocksPerStep),
        check_range("every", given.every == 0 ? 1 : given.every, 1, UINT32_MAX), set_bound(given, field),
        set_over_time(given, field.over_time),
        set_attributes(given.attributes, given.attribute_count, field.attributes)}) {
    if (!checked) return fail(checked.error());
  }
  return set_grid(given, field)
      .and_then([&] { return given.as_float32 != 0 ? store_as_float32(field) : Result<>(); })
      .map([&] { return std::move(field); });
}

static Result<> add_field(tidepool_field given, Declaration& declaration) {
  if (given.expression == nullptr)
    return convert_field(given).map(
        [&](FieldSpec&& field) { declaration.fields.push_back(std::move(field)); });
  const auto is_set = [](const auto& numbers) { return std::ranges::any_of(numbers, std::identity()); };
  if (given.dimensions != 0 || given.dtype != 0 || given.blocks > 1 || given.components > 1 ||
      given.nodal != 0 || given.periodic != 0 || given.as_float32 != 0 || is_set(given.origin) ||
      is_set(given.spacing) || is_set(given.axes))
    return fail(Code::kInvalid, "a derived field gets its type and grid from the fields that it names");
  const std::string expression = std::exchange(given.expression, nullptr);
  const bool is_unstored = std::exchange(given.analyses_only, 0) != 0;
  given.dtype = TIDEPOOL_FLOAT64;
  given.shape[0] = given.blocks = given.dimensions = 1;
  if (!is_set(std::array{given.abs_error, given.rel_error, given.pointwise_error})) given.lossless = 1;
  return convert_field(given).map([&](FieldSpec&& field) {
    field.unstored = is_unstored;
    declaration.derived.push_back({expression, std::move(field)});
  });
}

Result<PoolOptions> convert(const tidepool_options* raw) {
  PoolOptions options;
  if (raw == nullptr) return options;
  const auto given = read_struct(raw, "tidepool_options");
  const Result<> checked = given.and_then([](const tidepool_options& whole) {
    return check_range("encode", whole.encode, 0, TIDEPOOL_ENCODE_HELPER).and_then([&] {
      return check_range("uplink", whole.uplink, TIDEPOOL_UPLINK_SHARED, TIDEPOOL_UPLINK_PRIVATE);
    });
  });
  if (!checked) return fail(checked.error());
  if (given->encode == TIDEPOOL_ENCODE_RANK) options.writer.encode = Encode::kRank;
  if (given->encode == TIDEPOOL_ENCODE_HELPER) options.writer.encode = Encode::kHelper;
  // The first release had a shorter struct, in which 0 was TIDEPOOL_ENCODE_HELPER.
  if (given->encode == 0 && raw->struct_size == first_size(raw)) options.writer.encode = Encode::kHelper;
  if (given->uplink == TIDEPOOL_UPLINK_PRIVATE) options.writer.sharing.reset();
  if (given->buffer_bytes != 0) options.writer.buffer_bytes = given->buffer_bytes;
  if (given->open_timeout != 0) options.writer.open_timeout = timeout_of(given->open_timeout);
  if (given->exit_timeout != 0) options.exit_timeout = timeout_of(given->exit_timeout);
  if (given->wait_timeout > 0) options.wait_timeout = timeout_of(given->wait_timeout);
  return options;
}

Result<Declaration> convert(const tidepool_declaration* raw) {
  const auto given = read_struct(raw, "tidepool_declaration");
  if (!given) return fail(given.error());
  if (given->name == nullptr) return null_argument("the simulation's name");
  Declaration declaration{.id = {given->name, {}},
                          .first_step = given->first_step,
                          .step_stride = given->step_stride == 0 ? 1 : given->step_stride};
  if (Result<> fits = check_range("keep_last", given->keep_last, 0, INT64_MAX); !fits)
    return fail(fits.error());
  declaration.expiry = {given->expire_after, static_cast<uint64_t>(given->keep_last)};
  if (given->keep_if != nullptr) declaration.keep_if = given->keep_if;
  if (given->keep_if != nullptr && declaration.keep_if.empty())
    return fail(Code::kInvalid, "keep_if is empty");
  if (given->writers != 0 || given->writer != 0) {
    const Result<> seated = check_range("writers", given->writers, 1, kMaxWriters).and_then([&] {
      return check_range("writer", given->writer, 0, given->writers - 1);
    });
    if (!seated) return fail(seated.error());
    declaration.writers = given->writers;
  }
  const tidepool_field* next = given->fields;
  for (size_t left = given->field_count; left > 0; --left) {
    const auto whole = read_struct(next, "tidepool_field");
    if (!whole) return fail(whole.error());
    if (next->name == nullptr) return null_argument("a field's name");
    if (const Result<> added = add_field(*whole, declaration); !added)
      return fail(Code::kInvalid, "field {}: {}", quoted_text(next->name), added.error().message);
    next = next_struct(next);
  }
  return set_attributes(given->attributes, given->attribute_count, declaration.attributes).map([&] {
    return std::move(declaration);
  });
}

Result<UserArray> convert_array(const tidepool_block& given) {
  const Result<> checked = check_range("the block's number of dimensions", given.dimensions, 1, kMaxAxes);
  if (!checked) return fail(checked.error());
  const void* data = nullptr;
  int64_t scalar = TIDEPOOL_FLOAT32;
  using Member = std::pair<const void*, int64_t>;
  for (const Member& member : {Member(given.float32, TIDEPOOL_FLOAT32),
                               Member(given.float64, TIDEPOOL_FLOAT64), Member(given.values, given.dtype)}) {
    if (member.first == nullptr) continue;
    if (data != nullptr) return fail(Code::kInvalid, "set only one of float32, float64 and values");
    std::tie(data, scalar) = member;
  }
  // An empty box's type does not count.
  const Result<Dtype> dtype = convert_type(scalar, data == nullptr ? 1 : given.components);
  if (!dtype) return fail(dtype.error());
  return UserArray{.dimensions = static_cast<int>(given.dimensions),
                   .start = joined(given.start, given.more_start),
                   .shape = joined(given.shape, given.more_shape),
                   .strides = joined(given.strides, given.more_strides),
                   .dtype = *dtype,
                   .data = static_cast<const std::byte*>(data),
                   .component_stride = given.component_stride};
}

Result<UserBlock> convert(const tidepool_block* raw) {
  const auto given = read_struct(raw, "tidepool_block");
  const Result<UserArray> array = given.and_then(convert_array);
  if (!array) return fail(array.error());
  if (given->field == nullptr) return null_argument("the block's field");
  return UserBlock{.step = given->step,
                   .field = given->field,
                   .block = given->block,
                   .label = {optional_at(given->cycle), optional_at(given->time)},
                   .array = *array};
}

Duration timeout_of(double seconds) {
  constexpr double kForever = 1e9;  // Thirty years, which a clock can still add.
  return from_seconds(seconds >= 0 && seconds < kForever ? seconds : kForever);
}

}  // namespace tp::capi
