// Fits a derived field's expression to the fields that it names. A declared run does that at `open`, and a
// run of whole steps in each step, since only those tell its fields.
#pragma once

#include "common/expression/formula.hpp"
#include "common/format/declaration.hpp"

namespace tp {

constexpr size_t kMaxDerivations = 32;
constexpr uint64_t kMaxStretchedPoints = uint64_t{1} << 20;  // Along the axis of a derivative.

struct FittedOperand {
  const FieldSpec* field = nullptr;
  uint32_t component = 0;
  // For each axis of the result, the operand's own that runs along it. Without one, its values are repeated.
  std::array<std::optional<size_t>, kMaxAxes> axes{};
  bool is_full = false;  // It has the result's shape.
};

struct FittedFormula {
  expression::Formula formula;  // Its derivatives are along the result's axes.
  std::vector<FittedOperand> operands;
  size_t lead = 0;  // The first of the largest operands, whose grid the result has.
  FieldSpec result;
};

// `fields` are sorted by name, and must outlive the outcome. kNotFound if one is absent, and else kInvalid.
Result<FittedFormula> fit_formula(const Derivation& derivation, std::span<const FieldSpec> fields);

// For normalize(), once the fields are normal. Sorts the derivations by name.
Result<> normalize_derivations(Declaration& declaration);
// Likewise, after that: checks `keep_if` as far as the declaration tells the fields.
Result<> check_condition(const Declaration& declaration);

// A condition on a packed field may mean the numbers that were sent, or those that xarray shows. Empty unless
// they differ.
std::string problem_of_packing(const FieldSpec& field);

}  // namespace tp
