// The files in which a run keeps its attributes. A step that changes any leaves a *layer* of its changes. A
// long value has a file of its own, so that merging layers never moves it, and it can go once it is replaced.
#pragma once

#include <variant>

#include "common/format/part.hpp"

namespace tp {

struct ValueFile {
  StepIndex step = 0;  // That brought the value.
  Digest digest;
  uint64_t memory = 0;  // What the value takes once it is read, which may be far more than its file.
  auto operator<=>(const ValueFile&) const = default;
  MSGPACK_DEFINE(step, digest, memory)
};

using AttributeEntry = std::variant<Attribute, ValueFile>;
using AttributeEntries = std::map<AttributeName, AttributeEntry>;

struct AttributeLayer {
  // The steps whose layers lie under this, ascending. There are few. The first may name further ones.
  std::vector<StepIndex> earlier;
  AttributeEntries entries;
};

uint64_t memory_of(const Attribute& value);
// Without the values that have files.
uint64_t memory_of(const AttributeEntries& entries);

Buffer encode_attribute_layer(const AttributeLayer& layer);
// kCorrupt unless it can be that of this step.
Result<AttributeLayer> decode_attribute_layer(StepIndex step, ByteSpan bytes);
// kCorrupt unless it is the value that `file` stands for, and one that this attribute may have.
Result<Attribute> decode_attribute_value(const AttributeName& name, const ValueFile& file, ByteSpan bytes);

std::string key_of_value(const RunId& run, const ValueFile& file);
// Of an empty file beside each layer. Without it, a lost layer would bring older values back.
std::string key_of_witness(const RunId& run, StepIndex step);

// What a name in the folder of attributes stands for.
struct AttributeFile {
  enum class Kind : uint8_t { kLayer, kWitness, kValue };
  Kind kind;
  StepIndex step;
};
std::optional<AttributeFile> attribute_file_named(std::string_view name);

}  // namespace tp
