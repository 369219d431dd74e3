#include "common/store/attribute_layers.hpp"

#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"

namespace tp {
namespace {

constexpr size_t kMostAttributeLayers = 64;
constexpr std::string_view kWitnessSuffix = ".written";
constexpr std::string_view kSuffixOfAValue = ".value";

struct LayerFile {
  std::vector<StepIndex> earlier;
  StepAttributes attributes;
  std::map<AttributeName, ValueFile> files;
  MSGPACK_DEFINE(earlier, attributes, files)

  [[nodiscard]] static uint16_t format_version() { return 3; }
};

// The value is handed back, since a copy could be large.
Result<Attribute> checked_value(const std::string& name, Attribute value) {
  if (value == withdrawal()) return value;
  Attributes one;
  Attribute& held = one[name] = std::move(value);
  if (const Result<> sound = check_attributes(one); !sound)
    return fail(Error{Code::kCorrupt, sound.error().message});
  return std::move(held);
}

}  // namespace

uint64_t memory_of(const Attribute& value) {
  uint64_t bytes = value.text.size() + sizeof(double) * (value.integers.size() + value.reals.size());
  for (const std::string& text : value.texts) bytes += sizeof(std::string) + text.size();
  return bytes;
}

uint64_t memory_of(const AttributeEntries& entries) {
  uint64_t bytes = 0;
  for (const auto& [name, entry] : entries) {
    bytes += sizeof(AttributeEntries::value_type) + name.first.size() + name.second.size();
    if (const auto* value = std::get_if<Attribute>(&entry)) bytes += memory_of(*value);
  }
  return bytes;
}

Buffer encode_attribute_layer(const AttributeLayer& layer) {
  LayerFile file{layer.earlier};
  for (const auto& [name, entry] : layer.entries) {
    if (const auto* value = std::get_if<Attribute>(&entry)) {
      file.attributes[name.first][name.second] = *value;
    } else {
      file.files[name] = std::get<ValueFile>(entry);
    }
  }
  return wrap(FileKind::kAttributes, file);
}

Result<AttributeLayer> decode_attribute_layer(StepIndex step, ByteSpan bytes) {
  Result<LayerFile> file = unwrap<LayerFile>(FileKind::kAttributes, bytes);
  if (!file) return fail(file.error());
  if (file->earlier.size() > kMostAttributeLayers ||
      std::ranges::any_of(file->earlier, [&](StepIndex earlier) { return earlier >= step; }) ||
      std::ranges::any_of(file->files, [&](const auto& one) { return one.second.step > step; }))
    return fail(Code::kCorrupt, "it builds on impossible steps");
  AttributeLayer layer{std::move(file->earlier), {file->files.begin(), file->files.end()}};
  for (auto& [owner, attributes] : file->attributes) {
    for (auto& [name, given] : attributes) {
      Result<Attribute> value = checked_value(name, std::move(given));
      if (!value) return fail(value.error());
      layer.entries[{owner, name}] = std::move(*value);
    }
  }
  return layer;
}

Result<Attribute> decode_attribute_value(const AttributeName& name, const ValueFile& file, ByteSpan bytes) {
  Result<Attribute> value = unwrap<Attribute>(FileKind::kAttributeValue, bytes);
  if (!value) return value;
  if (digest_of_attribute(*value) != file.digest) return fail(Code::kCorrupt, "it has another value");
  return checked_value(name.second, std::move(*value));
}

std::string key_of_value(const RunId& run, const ValueFile& file) {
  return fmt::format("{}-{:016x}{:016x}{}", layout::attributes(run, file.step), file.digest.high,
                     file.digest.low, kSuffixOfAValue);
}

std::string key_of_witness(const RunId& run, StepIndex step) {
  return layout::attributes(run, step).append(kWitnessSuffix);
}

std::optional<AttributeFile> attribute_file_named(std::string_view name) {
  using enum AttributeFile::Kind;
  const size_t digits = std::min(name.find_first_of(".-"), name.size());
  const std::optional<StepIndex> step = layout::number_in(name.substr(0, digits));
  const std::string_view rest = name.substr(digits);
  if (!step) return std::nullopt;
  if (rest.empty()) return AttributeFile{kLayer, *step};
  if (rest == kWitnessSuffix) return AttributeFile{kWitness, *step};
  if (rest.starts_with('-') && rest.ends_with(kSuffixOfAValue)) return AttributeFile{kValue, *step};
  return std::nullopt;
}

}  // namespace tp
