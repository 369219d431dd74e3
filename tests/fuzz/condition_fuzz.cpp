// The input is a `keep_if`. One that is accepted is evaluated, and must never hold or fail on a NaN.
#include <cmath>

#include "common/expression/condition.hpp"
#include "common/format/declaration.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  const std::string text(reinterpret_cast<const char*>(data), size);
  std::ignore =
      normalize({.id = {"jet", "0"}, .fields = {{.name = "u", .shape = {2, 3, 4}}}, .keep_if = text});
  const Result<expression::Condition> condition = expression::compile_condition(text);
  if (!condition) return 0;
  invariant(condition->facts.size() == condition->formula.operands.size(), "each operand is a fact");
  std::vector<double> numbers(condition->facts.size(), 0.5);
  std::ignore = condition->holds(numbers);
  for (double& number : numbers) {
    number = NAN;
    invariant(!condition->holds(numbers).has_value(), "a fact that is not known leaves it open");
    number = 0.5;
  }
  return 0;
}
