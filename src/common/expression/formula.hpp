// What an expression over fields computes for each cell, as a list of simple terms. Equal terms are one.
#pragma once

#include "common/base/box.hpp"
#include "common/expression/syntax.hpp"

namespace tp::expression {

constexpr size_t kMaxOperands = 16;
constexpr uint64_t kMaxNestedDerivatives = 4;
constexpr size_t kMaxTerms = 512;

// A truth value is 1 or 0, and any number but 0 is true.
enum class Op : uint8_t {
  kNumber,
  kOperand,
  kDerivative,
  kFunction,  // Of one or two numbers, from the C library.
  kNegate,
  kAbs,
  kSqrt,
  kNot,
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kLess,
  kLessOrEqual,
  kEqual,
  kAnd,
  kOr,
  kMinimum,
  kMaximum,
  kWhere,
};

struct Operand {
  std::string field;
  std::optional<uint32_t> component;
  bool operator==(const Operand&) const = default;
};

struct Term {
  Op op = Op::kNumber;
  std::vector<uint32_t> arguments;  // Earlier terms.
  double number = 0;
  uint32_t operand = 0;
  uint32_t axis = 0;  // Of a derivative: 0 for z, to 2 for x.
  double (*function)(double, double) = nullptr;
  bool operator==(const Term&) const = default;
};

struct Formula {
  std::vector<Operand> operands;  // In the order in which they are first named. There is at least one.
  std::vector<Term> terms;        // The last is the result.

  // For each term, how many cells beyond the result's it is needed along each axis.
  [[nodiscard]] std::vector<Extent> margins() const;
  // The widest of those.
  [[nodiscard]] Extent reach() const;
};

// kInvalid names the place and the cause.
Result<Formula> compile(std::string_view text);
// The same, for nodes that the caller has parsed from the text, and may have changed.
Result<Formula> compile_nodes(std::string_view text, const std::vector<SyntaxNode>& nodes);

}  // namespace tp::expression
