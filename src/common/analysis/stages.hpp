// The two stages that every analysis has. An error from either is the cause that the result records,
// except that kUnavailable is an interruption: it says something of the machine, and not of the analysis.
#pragma once

#include <nlohmann/json.hpp>

#include "common/analysis/analysis.hpp"

namespace tp::analysis {

using Json = nlohmann::ordered_json;
using Attachments = decltype(FieldAnalysis::attachments);

// The decoded values of one chunk, in C order and aligned for their type. A block's chunks come together, in
// order.
struct Cells {
  Box box;
  ByteSpan bytes;
  Box block;

  template <class T>
  [[nodiscard]] const T* values() const {
    return reinterpret_cast<const T*>(bytes.data());
  }
};

class Mapper {
 public:
  virtual ~Mapper() = default;
  virtual Result<> add(const Cells& cells) = 0;
  virtual Result<std::string> finish() = 0;
};

class Reducer {
 public:
  virtual ~Reducer() = default;
  // `part` is what a Mapper returned, or any other bytes.
  virtual Result<> add(std::string_view part) = 0;
  // Returns an object.
  virtual Result<Json> finish(Attachments& attachments) = 0;
};

// The entries for the axes that the field has.
template <class T>
Json json_axes(const FieldSpec& field, const std::array<T, 3>& values) {
  return std::vector<T>(values.end() - field.dimensions, values.end());
}

}  // namespace tp::analysis
