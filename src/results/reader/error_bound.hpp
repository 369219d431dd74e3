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

  // Widens it to hold for this result too.
  void add(const FieldSpec& field, const FieldResult& result);
  // Adds an attribute for each kind that is not zero. One that had its name takes underscores at its end.
  void note_in(Attributes& attributes) const;
};

}  // namespace tp
