#include "capi/arguments.hpp"

#include <cstdlib>

#include "capi/boundary.hpp"
#include "format/text.hpp"
#include "writer/launcher.hpp"

namespace tp::capi {
namespace {

// A caller built with a later header passes a longer struct, which is fine while it uses nothing new. When a
// struct here grows, this is where a shorter one gets its defaults.
template <class Struct>
Result<> check_struct(const Struct* given, const char* name) {
  constexpr size_t kMaxStructBytes = 4096;
  if (given == nullptr) return null_argument(name);
  const size_t size = given->struct_size;
  if (size < sizeof(Struct) || size > kMaxStructBytes) {
    return fail(Code::kInvalid, "struct_size is {}: set it to sizeof({})", size, name);
  }
  const ByteSpan unknown = ByteSpan(reinterpret_cast<const std::byte*>(given), size).subspan(sizeof(Struct));
  if (std::ranges::any_of(unknown, [](std::byte byte) { return byte != std::byte{0}; })) {
    return fail(Code::kInvalid, "{} uses a member that Tidepool {} does not have", name, tidepool_version());
  }
  return {};
}

Result<> check_range(std::string_view what, int64_t value, int64_t low, int64_t high) {
  if (value >= low && value <= high) return {};
  return fail(Code::kInvalid, "{} is {}, but must be from {} to {}", what, value, low, high);
}

template <class T>
std::optional<T> optional_at(const T* pointer) {
  return pointer == nullptr ? std::nullopt : std::optional(*pointer);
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
  if (stated == 1) return {};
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
    if (spaced) field.spacing[axis] = given.spacing[index];
  }
  return {};
}

Result<FieldSpec> convert_field(const tidepool_field& given) {
  FieldSpec field{.name = given.name,
                  .dtype = static_cast<Dtype>(given.dtype),
                  .blocks = static_cast<uint32_t>(given.blocks),
                  .every = given.every == 0 ? 1 : static_cast<uint32_t>(given.every),
                  .codec = static_cast<CodecMode>(given.codec),
                  .fill_value = optional_at(given.fill_value),
                  .holes = given.holes != 0,
                  .units = given.units == nullptr ? "" : given.units,
                  .features_above = optional_at(given.features_above),
                  .pictures = given.pictures != 0};
  for (const char* const* plugin = given.plugins; plugin != nullptr && *plugin != nullptr; ++plugin) {
    field.plugins.emplace_back(*plugin);
  }
  for (const Result<>& checked :
       {check_range("the number of dimensions", given.dimensions, 1, 3),
        check_range("dtype", given.dtype, TIDEPOOL_FLOAT32, TIDEPOOL_FLOAT64),
        check_range("codec", given.codec, TIDEPOOL_CODEC_FAST, TIDEPOOL_CODEC_SMALL),
        check_range("blocks", given.blocks, 1, kMaxBlocksPerStep),
        check_range("every", given.every == 0 ? 1 : given.every, 1, UINT32_MAX), set_bound(given, field)}) {
    if (!checked) return fail(checked.error());
  }
  return set_grid(given, field).map([&] { return std::move(field); });
}

}  // namespace

Result<PoolOptions> convert(const tidepool_options* given) {
  PoolOptions options;
  if (given == nullptr) return options;
  const Result<> checked = check_struct(given, "tidepool_options").and_then([&] {
    return check_range("encode", given->encode, TIDEPOOL_ENCODE_HELPER, TIDEPOOL_ENCODE_AUTO);
  });
  if (!checked) return fail(checked.error());
  options.writer.encode = static_cast<Encode>(given->encode);
  if (given->buffer_bytes != 0) options.writer.buffer_bytes = given->buffer_bytes;
  if (given->open_timeout != 0) options.writer.open_timeout = timeout_of(given->open_timeout);
  if (given->exit_timeout != 0) options.exit_timeout = timeout_of(given->exit_timeout);
  return options;
}

Result<Declaration> convert(const tidepool_declaration* given) {
  if (auto checked = check_struct(given, "tidepool_declaration"); !checked) return fail(checked.error());
  if (given->name == nullptr) return null_argument("the simulation's name");
  Declaration declaration{.id = {given->name, given->run == nullptr ? default_run(std::getenv) : given->run},
                          .first_step = given->first_step,
                          .step_stride = given->step_stride == 0 ? 1 : given->step_stride};
  const tidepool_field* next = given->fields;
  while (declaration.fields.size() < given->field_count) {
    if (auto checked = check_struct(next, "tidepool_field"); !checked) return fail(checked.error());
    if (next->name == nullptr) return null_argument("a field's name");
    auto field = convert_field(*next);
    if (!field) return fail(Code::kInvalid, "field {}: {}", quoted_text(next->name), field.error().message);
    declaration.fields.push_back(std::move(*field));
    next =
        reinterpret_cast<const tidepool_field*>(reinterpret_cast<const std::byte*>(next) + next->struct_size);
  }
  return declaration;
}

Result<UserBlock> convert(const tidepool_block* given) {
  const Result<> checked = check_struct(given, "tidepool_block").and_then([&] {
    return check_range("the block's number of dimensions", given->dimensions, 1, 3);
  });
  if (!checked) return fail(checked.error());
  if (given->field == nullptr) return null_argument("the block's field");
  const bool wide = given->float64 != nullptr;
  if (wide && given->float32 != nullptr) return fail(Code::kInvalid, "set only one of float32 and float64");
  return UserBlock{.step = given->step,
                   .field = given->field,
                   .block = given->block,
                   .label = {optional_at(given->cycle), optional_at(given->time)},
                   .dimensions = static_cast<int>(given->dimensions),
                   .start = std::to_array(given->start),
                   .shape = std::to_array(given->shape),
                   .strides = std::to_array(given->strides),
                   .dtype = wide ? Dtype::kFloat64 : Dtype::kFloat32,
                   .data = wide ? reinterpret_cast<const std::byte*>(given->float64)
                                : reinterpret_cast<const std::byte*>(given->float32)};
}

Duration timeout_of(double seconds) {
  constexpr double kForever = 1e9;  // Thirty years, which a clock can still add.
  return from_seconds(seconds >= 0 && seconds < kForever ? seconds : kForever);
}

}  // namespace tp::capi
