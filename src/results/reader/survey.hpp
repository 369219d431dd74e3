// What a series of steps has of each field: the first half of making a dataset.
#pragma once

#include <set>

#include "results/reader/dataset.hpp"

namespace tp {

// Where a field's cells lie along one axis in one step.
struct AxisSpan {
  uint64_t size = 0;
  double origin = 0;
  double spacing = 1;
  auto operator<=>(const AxisSpan&) const = default;
};

using StepGrid = std::vector<AxisSpan>;  // One for each of the field's axes.

struct SurveyedField {
  // With the newest step's description of the field. Nothing is set of its type, axes and tile.
  Variable variable;
  std::vector<const StepGrid*> grids;  // By position among the steps. Null if that one lacks the field.
  uint32_t level = 0;                  // The coarsest in any step. A step without it lacks the field.
  bool is_wide = false;                // It has an integer that float64 may not hold.
  std::optional<Error> change;         // What keeps its steps from being one array.
};

struct StepSurvey {
  std::vector<DatasetStep> steps;
  std::map<std::string, SurveyedField> fields;
  Attributes attributes;     // Of the newest run, in its newest step.
  std::set<StepGrid> grids;  // What the fields point to, so a survey may be moved but not copied.
};

// Reads every step's manifest, and the attributes of whole steps.
Result<StepSurvey> survey_steps(const std::vector<TimelinePart>& parts);

inline bool is_past_float64(double value) { return std::abs(value) >= 0x1p53; }

// Such as: jet/b changes the shape of 'rho'. `step` is given if a change within the run is meant.
Error change_of(const RunId& run, std::optional<int64_t> step, std::string_view what,
                const std::string& field);

}  // namespace tp
