// Readers of CF files, xarray among them, convert values by their units' text. They take any units with
// "since" for a date's, and fail if they are not, and they round values in such as "seconds" to durations.
#pragma once

#include "format/declaration.hpp"

namespace tp {

// True for "s since ignition", and false for "days since 2000-01-01" and "m".
bool is_undated(const FieldSpec& field);

// The field's units, in words from which such a reader makes dates if they name one, and otherwise leaves the
// values alone. To UDUNITS they mean the same: "after" is "since", and "second" is "seconds".
std::string cf_units(const FieldSpec& field);

}  // namespace tp
