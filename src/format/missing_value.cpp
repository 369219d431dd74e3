#include "format/missing_value.hpp"

#include <cmath>

namespace tp {
namespace {

double as_cell(const FieldSpec& field, double value) {
  const auto narrow = static_cast<float>(value);
  return scalar_of(field.dtype) == Dtype::kFloat32 && std::isfinite(narrow) ? narrow : value;
}

}  // namespace

std::optional<double> missing_value_of(const FieldSpec& field) {
  const auto found = field.attributes.find("missing_value");
  if (found == field.attributes.end()) return std::nullopt;
  const Attribute& number = found->second;
  return as_cell(field, number.reals.empty() ? static_cast<double>(number.integers.at(0)) : number.reals[0]);
}

Result<> check_missing_value(const FieldSpec& field) {
  const std::optional<double> missing = missing_value_of(field);
  if (!missing || field.bound == BoundKind::kLossless) return {};
  if (field.fill_value && as_cell(field, *field.fill_value) == *missing) return {};
  return fail(
      Code::kInvalid,
      "field '{}': with an error bound only the fill value is stored exactly, so its missing_value would "
      "mask nothing. Declare that number as its fill_value too, or make the field lossless",
      field.name);
}

}  // namespace tp
