// The text of an expression as a list of nodes. It knows operators, but gives no name a meaning.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/result.hpp"

namespace tp::expression {

constexpr size_t kMaxTextBytes = 1000;
constexpr size_t kMaxNesting = 32;  // Of brackets, calls, signs and powers.

struct SyntaxNode {
  enum class Kind : uint8_t { kNumber, kName, kQuotedName, kCall };
  Kind kind = Kind::kNumber;
  size_t position = 0;  // In bytes, from 0.
  // An operator is a call of "+", "<=", "**" and so on, or of "and", "or" or "not" however it was spelt.
  std::string name;
  double number = 0;
  std::optional<uint32_t> component;  // As in `velocity[2]`.
  size_t arguments = 0;
};

// In postfix order. kInvalid names the place and the cause.
Result<std::vector<SyntaxNode>> parse(std::string_view text);

// Such as: at character 7, "v + 1": CAUSE
Error error_at(std::string_view text, size_t position, std::string_view cause);

}  // namespace tp::expression
