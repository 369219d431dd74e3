// What xarray and the exports say of a lossy field, so that nobody takes its values for exact.
#pragma once

#include "common/format/manifest.hpp"

namespace tp {

// How far a field's values, in one step or in several, may be from those that were sent. Zero for a kind of
// bound that no step has.
struct ErrorBound {
  double absolute = 0;  // Under a range-relative bound, what that came to.
  double range_relative = 0;
  double pointwise = 0;
  bool is_all_range_relative = true;  // Of the lossy results.

  // Widens it to hold for this result too.
  void add(const FieldSpec& field, const FieldResult& result);
  // True if `absolute` holds for some results, and `pointwise` for the others.
  [[nodiscard]] bool is_mixed() const { return absolute > 0 && pointwise > 0; }
  // Widens `absolute` to hold for a result with any kind of bound, by its statistics.
  void add_as_absolute(const FieldSpec& field, const FieldResult& result);
  // Adds an attribute for each kind that holds for all results. One that had its name takes underscores at
  // its end. If it is mixed, all results must have been through add_as_absolute().
  void note_in(Attributes& attributes) const;
};

}  // namespace tp
