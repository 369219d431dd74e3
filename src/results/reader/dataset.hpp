// A run or a timeline laid out as labelled arrays over shared axes. The xarray backend and the exports all
// present this one layout.
#pragma once

#include "common/format/part.hpp"
#include "results/reader/error_bound.hpp"
#include "results/reader/reader.hpp"
#include "results/reader/units.hpp"
#include "results/reader/valid_range.hpp"

namespace tp {

// Fields share an axis if they agree on its name, size and coordinates.
struct Axis {
  std::string name;  // As declared. A staggered field's own axis is such as "x_u".
  uint64_t size = 0;
  double origin = 0;
  double spacing = 1;
  // If not, the variable of this name has the coordinates. None has without steps, for components and rows,
  // and for an axis that moves.
  bool even = true;
};

// An axis's size, origin or spacing in each step, where whole steps differ in that. Or a figure of summaries.
struct Track {
  std::string name;
  bool is_whole = false;  // Its values are integers.
  std::vector<double> values;
};

struct Variable {
  FieldSpec field;  // As the newest step has it, but as long as its axes are.
  ArrayKind kind = ArrayKind::kBoxes;
  std::vector<bool> present;        // Whether each of the dataset's steps has it.
  std::vector<std::string> axes;    // One for each of the field's. A scalar has none.
  std::vector<std::string> tracks;  // Those of its axes.
  bool is_padded = false;           // In some step it is shorter than an axis. The rest reads as a hole.
  bool is_refined = false;          // Some step has it on a level above 0. The array is of its coarsest.
  uint64_t level_cells = 0;         // The most that one level has in a whole step.
  Point tile{};                     // A size to read it in: a few MiB, made of whole blocks where they allow.
  std::string component_axis;       // It comes last. Empty for a field of plain numbers.
  // The field's type, except that integers and booleans become float64 if a step lacks cells of them, no fill
  // value can say so, and float64 holds them all.
  Dtype dtype = Dtype::kFloat32;
  // If it does not, the name of an axis that has only the steps with the field. Otherwise the dataset's.
  std::string step_axis;
  // False if xarray must not learn of the fill value and `missing_value`: to mask, it would round to float64.
  bool masked = true;
  // Set if the array has no axis of steps, since it is the same in all: the position of a step that has it.
  std::optional<size_t> only_step;
  ErrorBound error;                      // Over the dataset's steps.
  ValidRange valid;                      // Likewise.
  Reach reach;                           // Likewise, if its units may name a date.
  bool has_wide_level = false;           // On some level it has an integer that float64 may not hold.
  std::optional<Error> decoding_change;  // See check_decoded_alike().

  // Those of a point's entries that belong to `axes`.
  [[nodiscard]] std::vector<uint64_t> on_axes(const Point& point) const {
    return {point.end() - axes.size(), point.end()};
  }
  // The position of the first step that has it, or else the number of steps.
  [[nodiscard]] size_t first_step() const {
    return std::find(present.begin(), present.end(), true) - present.begin();
  }
  [[nodiscard]] Point shape() const { return field.domain().lengths(); }
};

struct DatasetStep {
  Run run;
  int64_t number = 0;
  StepLabel label;
  TimeScale time_scale;
};

struct Dataset {
  std::string name;
  std::vector<DatasetStep> steps;
  std::vector<Axis> axes;
  std::vector<Track> tracks;
  std::vector<Variable> variables;
  Attributes attributes;  // Of the newest run.
  // No even axis or label has a field's name: it takes underscores at its end until it differs.
  std::string step_name;
  std::string time_name;   // Empty if no step has a time.
  std::string cycle_name;  // Empty if no step has a cycle.
  TimeScale time_scale;    // What all steps with a time agree on.
  // A sentence for each way in which xarray's and Zarr's arrays differ from what their user expects.
  std::vector<std::string> remarks;
  std::vector<std::string> left_out;  // A sentence for each field that is.

  // The positions in `steps` of the entries along the variable's axis of steps.
  [[nodiscard]] std::vector<size_t> positions_of(const Variable& variable) const;
  // The names in an attribute `coordinates` that are the dataset's variables, labels or even axes.
  [[nodiscard]] std::vector<std::string> coordinates_in(const Attributes& declared) const;
  // True if every step has a finite time, and a later one than the step before.
  [[nodiscard]] bool times_rise() const;
};

// Takes the fields and tables named, or all if none is, with their coordinates. `parts` is not empty. Reads
// every step's manifest. kNotFound for an unknown field, and kInvalid if two runs disagree on a field's type,
// grid or meaning. A field that changes so within the only run is left out with a remark, unless it is named.
Result<Dataset> make_dataset(const std::vector<TimelinePart>& parts, const std::vector<std::string>& fields);

// One that has only these values for each step. A track's name takes underscores at its end until it differs.
Dataset make_dataset_of_tracks(const Run& newest, std::vector<DatasetStep> steps, std::vector<Track> tracks);

// For formats that give one set of attributes to all of a field's steps. kInvalid if two steps differ in
// those by which xarray decodes its values.
Result<> check_decoded_alike(const Dataset& dataset);

// The field's attributes and error bound for xarray and Zarr, but for its units and fill value.
Attributes cf_attributes(const Dataset& dataset, const Variable& variable);

// The words of those of CF's attributes that name the variables of a grid, such as `coordinates` and
// `bounds`.
std::vector<std::string> grid_variables_in(const Attributes& attributes);

// Sets CF's attribute `coordinates`, or removes it if there are no names.
void set_coordinates(Attributes& attributes, const std::vector<std::string>& names);

// "electrons" for "electrons/x".
inline std::string table_of_column(const std::string& name) { return name.substr(0, name.rfind('/')); }

}  // namespace tp
