// A run or a timeline laid out as labelled arrays over shared axes. The xarray backend and the exports all
// present this one layout.
#pragma once

#include "reader/error_bound.hpp"
#include "reader/reader.hpp"

namespace tp {

// Fields share an axis if they agree on its name, size and coordinates.
struct Axis {
  std::string name;  // As declared. A staggered field's own axis is such as "x_u".
  uint64_t size = 0;
  double origin = 0;
  double spacing = 1;
  // If not, the variable of this name has the coordinates. Without steps, and for components, none has.
  bool even = true;
};

struct Variable {
  FieldSpec field;
  std::vector<std::string> axes;  // One for each of field.dimensions.
  Extent tile{};                  // A size to read it in: a few MiB, made of whole blocks where they allow.
  std::string component_axis;     // It comes last. Empty for a field of plain numbers.
  // The field's type, except that integers become float64 if a step lacks them, no fill value can say so, and
  // float64 holds them all.
  Dtype dtype = Dtype::kFloat32;
  // If it does not, the name of an axis that has only the steps with the field. Otherwise the dataset's.
  std::string step_axis;
  // False if xarray must not learn of the fill value and `missing_value`: to mask, it would round to float64.
  bool masked = true;
  // Set if the array has no axis of steps, since it is the same in all: the position of a step that has it.
  std::optional<size_t> only_step;
  ErrorBound error;  // Over the dataset's steps.
};

struct DatasetStep {
  Run run;
  int64_t number = 0;
  StepLabel label;

  // False if the run does not declare the field, or it is neither due in this step nor static.
  [[nodiscard]] bool has(const FieldSpec& field) const;
};

struct Dataset {
  std::string name;
  std::vector<DatasetStep> steps;
  std::vector<Axis> axes;
  std::vector<Variable> variables;
  Attributes attributes;  // Of the newest run.
  // No even axis or label has a field's name: it takes underscores at its end until it differs.
  std::string step_name;
  std::string time_name;   // Empty if no step has a time.
  std::string cycle_name;  // Empty if no step has a cycle.
  // A sentence for each way in which xarray's and Zarr's arrays differ from what their user expects.
  std::vector<std::string> remarks;

  // The positions in `steps` of the entries along the variable's axis of steps.
  [[nodiscard]] std::vector<size_t> positions_of(const Variable& variable) const;
  // True if every step has a finite time, and a later one than the step before.
  [[nodiscard]] bool times_rise() const;
};

// Takes the fields named, or all if none is, with their coordinates. `parts` is not empty. Reads every step's
// manifest. kNotFound for an unknown field, and kInvalid if two runs disagree on a field's type, grid or
// meaning.
Result<Dataset> make_dataset(const std::vector<TimelinePart>& parts, const std::vector<std::string>& fields);

// For formats that give one set of attributes to all of a field's steps. kInvalid if two runs differ in those
// by which xarray decodes its values.
Result<> check_decoded_alike(const Dataset& dataset);

// The field's attributes and error bound for xarray and Zarr, but for its units and fill value.
Attributes cf_attributes(const Variable& variable);

}  // namespace tp
