// CF's `valid_min`, `valid_max` and `valid_range`. Readers of netCDF take cells outside them for missing.
#pragma once

#include <limits>

#include "results/reader/error_bound.hpp"

namespace tp {

// Limits that hold every cell which was sent within those of its own step.
class ValidRange {
 public:
  void add(const FieldSpec& of_step);
  // Puts them in place of a field's own. One that changes is kept as such as `declared_valid_min`.
  void note_in(Attributes& attributes, const ErrorBound& error) const;

 private:
  // Infinite the other way if a step has no such limit.
  double low_ = std::numeric_limits<double>::infinity();
  double high_ = -std::numeric_limits<double>::infinity();
  bool is_float32_ = false;
};

}  // namespace tp
