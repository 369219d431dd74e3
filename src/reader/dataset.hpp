// A run or a timeline laid out as labelled arrays over shared axes. The xarray backend and the exports all
// present this one layout.
#pragma once

#include "reader/reader.hpp"

namespace tp {

// Fields share an axis if they agree on its size, origin and spacing.
struct Axis {
  std::string name;  // "z", "y" or "x". A staggered field's own axis is such as "x_u".
  uint64_t size = 0;
  double origin = 0;
  double spacing = 1;
};

struct Variable {
  FieldSpec field;
  std::vector<std::string> axes;  // One for each of field.dimensions.
  Extent tile{};                  // A size to read it in: a few MiB, made of whole blocks where they allow.
};

struct DatasetStep {
  Run run;
  int64_t number = 0;
  StepLabel label;

  // False if the run does not declare the field, or it is not due in this step.
  [[nodiscard]] bool has(const FieldSpec& field) const;
};

struct Dataset {
  std::string name;
  std::vector<DatasetStep> steps;
  std::vector<Axis> axes;
  std::vector<Variable> variables;
  // No axis or coordinate has a field's name: it takes underscores at its end until it differs.
  std::string step_name;
  std::string time_name;   // Empty if no step has a time.
  std::string cycle_name;  // Empty if no step has a cycle.
};

// Takes the fields named, or all if none is. `parts` is not empty. Reads every step's manifest.
// kNotFound for an unknown field, and kInvalid if two runs disagree on a field's type, grid or meaning.
Result<Dataset> make_dataset(const std::vector<TimelinePart>& parts, const std::vector<std::string>& fields);

// The entries of a three-axis array that belong to the field's own dimensions.
template <class T>
std::vector<T> own_axes(const FieldSpec& field, const std::array<T, 3>& values) {
  return {values.end() - field.dimensions, values.end()};
}

}  // namespace tp
