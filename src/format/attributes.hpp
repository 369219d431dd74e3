// Named notes on a run or a field, which Tidepool passes on to readers and exports.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/serial.hpp"

namespace tp {

// Of a whole declaration. Every rank sends it, and etcd and every helper keep it.
constexpr size_t kMaxAttributeBytes = size_t{16} << 10;

// Its integers if it has any, or else its reals if it has any, or else its text.
struct Attribute {
  std::string text;
  std::vector<int64_t> integers;
  std::vector<double> reals;
  MSGPACK_DEFINE(text, integers, reals)
};

using Attributes = std::map<std::string, Attribute>;

// What counts towards kMaxAttributeBytes: the names, the text and eight bytes for each number.
size_t size_in_bytes(const Attributes& attributes);

// kInvalid names an attribute that readers or exports could not show as it is.
Result<> check_attributes(const Attributes& attributes);

// For messages, and complete: two attributes are equal if these are.
std::string to_string(const Attribute& attribute);

}  // namespace tp
