// Named notes on a run or a field, which Tidepool passes on to readers and exports.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/base/serial.hpp"

namespace tp {

// Of a whole declaration, or of a writer's step.
constexpr size_t kMaxAttributeBytes = size_t{4} << 20;
constexpr size_t kMaxDeclaredAttributes = 32768;

// Whichever of its lists is not empty, or else its text.
struct Attribute {
  std::string text;
  std::vector<int64_t> integers;
  std::vector<double> reals;
  std::vector<std::string> texts;
  bool operator==(const Attribute&) const = default;
  MSGPACK_DEFINE(text, integers, reals, texts)
};

using Attributes = std::map<std::string, Attribute>;

// Among a step's changes, it takes an attribute away. No writer may give it.
inline Attribute withdrawal() { return {.text = "withdrawn", .integers = {0}}; }

// Empty if that attribute is absent, or is no text.
inline std::string text_in(const Attributes& attributes, const std::string& name) {
  const auto found = attributes.find(name);
  return found == attributes.end() ? "" : found->second.text;
}

// What counts towards kMaxAttributeBytes: the names, the text and eight bytes for each entry of a list.
size_t size_in_bytes(const Attributes& attributes);
size_t size_in_bytes(const Attributes::value_type& named);

// kInvalid names an attribute that readers or exports could not show as it is.
Result<> check_attributes(const Attributes& attributes);

// Whether a reader of version 2 of a declaration would misread or refuse them.
bool needs_version_3(const Attributes& attributes);

// For messages, and complete: two attributes are equal if these are.
std::string to_string(const Attribute& attribute);

}  // namespace tp
