#include "capi/arguments.hpp"

#include <cstring>

#include "capi/boundary.hpp"
#include "format/text.hpp"

namespace tp::capi {
namespace {

// The size that each struct had in the first release.
constexpr size_t first_size(const tidepool_options* /*tag*/) { return offsetof(tidepool_options, uplink); }
constexpr size_t first_size(const tidepool_field* /*tag*/) { return offsetof(tidepool_field, components); }
constexpr size_t first_size(const tidepool_declaration* /*tag*/) {
  return offsetof(tidepool_declaration, attributes);
}
constexpr size_t first_size(const tidepool_block* /*tag*/) { return offsetof(tidepool_block, values); }

// A caller built with an earlier header passes a shorter struct, whose missing members are zero. One built
// with a later header passes a longer one, which is fine while it uses nothing new.
template <class Struct>
Result<Struct> read_struct(const Struct* given, const char* name) {
  constexpr size_t kMaxStructBytes = 4096;
  if (given == nullptr) return null_argument(name);
  const size_t size = given->struct_size;
  if (size < first_size(given) || size > kMaxStructBytes || size % alignof(Struct) != 0) {
    return fail(Code::kInvalid, "struct_size is {}: set it to sizeof({})", size, name);
  }
  const size_t known = std::min(size, sizeof(Struct));
  const ByteSpan unknown = ByteSpan(reinterpret_cast<const std::byte*>(given), size).subspan(known);
  if (std::ranges::any_of(unknown, [](std::byte byte) { return byte != std::byte{0}; })) {
    return fail(Code::kInvalid, "{} uses a member that Tidepool {} does not have", name, tidepool_version());
  }
  Struct whole{};
  std::memcpy(&whole, given, known);
  return whole;
}

Result<> check_range(std::string_view what, int64_t value, int64_t low, int64_t high) {
  if (value >= low && value <= high) return {};
  return fail(Code::kInvalid, "{} is {}, but must be from {} to {}", what, value, low, high);
}

template <class T>
std::optional<T> optional_at(const T* pointer) {
  return pointer == nullptr ? std::nullopt : std::optional(*pointer);
}

Result<Dtype> convert_type(int64_t dtype, int64_t components) {
  if (components == 0) components = 1;
  return check_range("dtype", dtype, TIDEPOOL_FLOAT32, TIDEPOOL_UINT64)
      .and_then([&] { return check_range("the number of components", components, 1, kMaxComponents); })
      .map([&] { return with_components(static_cast<Dtype>(dtype), components); });
}

Result<> set_attributes(const tidepool_attribute* given, size_t count, Attributes& attributes) {
  if (given == nullptr && count > 0) return null_argument("attributes");
  for (const tidepool_attribute& note : std::span(given, count)) {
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
    if (note.text != nullptr) entry->second.text = note.text;
    if (note.integers != nullptr) entry->second.integers.assign(note.integers, note.integers + numbers);
    if (note.reals != nullptr) entry->second.reals.assign(note.reals, note.reals + numbers);
  }
  return {};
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

Result<> set_grid(const tidepool_field& given, FieldSpec& field) {
  field.dimensions = given.dimensions;
  field.shape = {1, 1, 1};
  const bool spaced = std::any_of(given.spacing, given.spacing + given.dimensions, std::identity());
  for (int index = 0; index < given.dimensions; ++index) {
    if (given.shape[index] < 1)
      return fail(Code::kInvalid, "the shape has {} cells on an axis", given.shape[index]);
    const size_t axis = 3 - given.dimensions + index;
    field.shape[axis] = given.shape[index];
    field.origin[axis] = given.origin[index];
    if (given.axes[index] != nullptr) field.axis_names[axis] = given.axes[index];
    if (spaced) field.spacing[axis] = given.spacing[index];
  }
  return {};
}

Result<FieldSpec> convert_field(const tidepool_field& given) {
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
       {check_range("the number of dimensions", given.dimensions, 1, 3),
        check_range("codec", given.codec, TIDEPOOL_CODEC_FAST, TIDEPOOL_CODEC_SMALL),
        check_range("blocks", given.blocks, 1, kMaxBlocksPerStep),
        check_range("every", given.every == 0 ? 1 : given.every, 1, UINT32_MAX), set_bound(given, field),
        set_attributes(given.attributes, given.attribute_count, field.attributes)}) {
    if (!checked) return fail(checked.error());
  }
  return set_grid(given, field).map([&] { return std::move(field); });
}

}  // namespace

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
  const tidepool_field* next = given->fields;
  while (declaration.fields.size() < given->field_count) {
    const auto whole = read_struct(next, "tidepool_field");
    if (!whole) return fail(whole.error());
    if (next->name == nullptr) return null_argument("a field's name");
    auto field = convert_field(*whole);
    if (!field) return fail(Code::kInvalid, "field {}: {}", quoted_text(next->name), field.error().message);
    declaration.fields.push_back(std::move(*field));
    next =
        reinterpret_cast<const tidepool_field*>(reinterpret_cast<const std::byte*>(next) + next->struct_size);
  }
  return set_attributes(given->attributes, given->attribute_count, declaration.attributes).map([&] {
    return std::move(declaration);
  });
}

Result<UserBlock> convert(const tidepool_block* raw) {
  const auto given = read_struct(raw, "tidepool_block");
  const Result<> checked = given.and_then([](const tidepool_block& whole) {
    return check_range("the block's number of dimensions", whole.dimensions, 1, 3);
  });
  if (!checked) return fail(checked.error());
  if (given->field == nullptr) return null_argument("the block's field");
  const void* data = nullptr;
  int64_t scalar = TIDEPOOL_FLOAT32;
  using Member = std::pair<const void*, int64_t>;
  for (const Member& member :
       {Member(given->float32, TIDEPOOL_FLOAT32), Member(given->float64, TIDEPOOL_FLOAT64),
        Member(given->values, given->dtype)}) {
    if (member.first == nullptr) continue;
    if (data != nullptr) return fail(Code::kInvalid, "set only one of float32, float64 and values");
    std::tie(data, scalar) = member;
  }
  // An empty box's type does not count.
  const Result<Dtype> dtype = convert_type(scalar, data == nullptr ? 1 : given->components);
  if (!dtype) return fail(dtype.error());
  return UserBlock{.step = given->step,
                   .field = given->field,
                   .block = given->block,
                   .label = {optional_at(given->cycle), optional_at(given->time)},
                   .dimensions = static_cast<int>(given->dimensions),
                   .start = std::to_array(given->start),
                   .shape = std::to_array(given->shape),
                   .strides = std::to_array(given->strides),
                   .dtype = *dtype,
                   .data = static_cast<const std::byte*>(data),
                   .component_stride = given->component_stride};
}

Duration timeout_of(double seconds) {
  constexpr double kForever = 1e9;  // Thirty years, which a clock can still add.
  return from_seconds(seconds >= 0 && seconds < kForever ? seconds : kForever);
}

}  // namespace tp::capi
