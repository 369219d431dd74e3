// A condition on the statistics of a step, such as "max(ke) > 50 or step % 100 == 0". It is an expression
// whose operands are single numbers. No I/O.
#pragma once

#include <span>

#include "common/expression/formula.hpp"

namespace tp::expression {

// One number that a condition needs to know.
struct Fact {
  enum class Kind : uint8_t {
    kMin,
    kMax,
    kMean,
    kVariance,
    kDeviation,
    kSum,
    kCount,
    kFeatures,
    kScalar,  // The value of a field of one cell.
    kStep,    // These two are the step's labels. Their `field` is the word, which no field may be too.
    kTime,
  };
  Kind kind = Kind::kScalar;
  std::string field;
  std::optional<uint32_t> component;
  size_t position = 0;  // Where the text first has it.

  [[nodiscard]] bool is_label() const { return kind >= Kind::kStep; }
  [[nodiscard]] bool is_of_values() const { return kind <= Kind::kSum || kind == Kind::kScalar; }
};

struct Condition {
  std::vector<Fact> facts;
  Formula formula;  // It has an operand for each fact.

  // `facts` has a number for each. Nothing if one of them or any result on the way is NaN or infinite, since
  // a comparison would hide that.
  [[nodiscard]] std::optional<bool> holds(std::span<const double> numbers) const;
};

// kInvalid names the place and the cause.
Result<Condition> compile_condition(std::string_view text);

}  // namespace tp::expression
