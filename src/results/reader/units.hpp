// Readers of CF files, xarray among them, convert values by their units' text. They take any units with
// "since" for a date's, and fail if they are not, and they round values in such as "seconds" to durations.
#pragma once

#include <limits>

#include "common/format/manifest.hpp"

namespace tp {

// The least and the most of some times.
struct Reach {
  double least = std::numeric_limits<double>::infinity();
  double most = -std::numeric_limits<double>::infinity();
  bool has_gaps = false;     // Some are missing.
  bool is_of_cells = false;  // They are in no order, and are read a piece at a time.
  bool operator==(const Reach&) const = default;

  void add(double time);  // NaN is a gap.
  void add(const Reach& other);
};

// Of a field's values as such a reader unpacks them.
Reach reach_of(const FieldSpec& field, const Stats& stats);

inline bool may_name_a_date(const FieldSpec& field) { return field.units.find("since") != std::string::npos; }

// True for "s since ignition", and false for "days since 2000-01-01" and "m".
bool is_undated(const FieldSpec& field, Reach reach);

// The field's units, in words from which such a reader makes dates if they name one, and otherwise leaves the
// values alone. To UDUNITS they mean the same: "after" is "since", and "second" is "seconds". A date that
// xarray cannot decode, such as one in months, gets "Since": only xarray minds the case.
std::string cf_units(const FieldSpec& field, Reach reach);

// What the steps' times count, from the run's attributes `time_units` and `calendar`.
struct TimeScale {
  std::string units;
  std::string calendar;
  bool has_bounds = false;  // The steps are windows, and the dataset has their kTimeBounds.
  Reach reach;
  bool operator==(const TimeScale&) const = default;

  // A field with those units and that calendar, for the calls above.
  [[nodiscard]] FieldSpec as_field() const;
};

TimeScale time_scale_of(const Attributes& of_run);

}  // namespace tp
