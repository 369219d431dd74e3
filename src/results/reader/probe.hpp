// One field over many steps of a run: its figures, and the same cells of each step.
#pragma once

#include "results/reader/run.hpp"

namespace tp {

struct FieldProbe {
  std::string field;
  std::optional<uint32_t> level;  // Each step's coarsest by default.
  std::span<const int64_t> steps;
  bool may_be_absent = false;  // If not, it is kNotFound that none of the steps has the field.
  // Says which cells to read, if any. It is asked for each step, since whole steps may differ.
  std::function<Result<Selection>(const FieldSpec&)> cells;
  std::span<std::byte> values;    // An equal part for each step. Holes where a step lacks the field.
  Dtype dtype = Dtype::kFloat32;  // Of those values. `cells` must refuse a field of another.
};

Error absent_from_steps(const Run& run, const std::string& field, std::optional<uint32_t> level);

// Calls `note` for each step, on many threads. The field is null if the step lacks it. Blocks.
using SampleNote = std::function<void(size_t position, const Step&, const FieldResult*)>;
Result<> probe_field(const Run& run, const FieldProbe& probe, const SampleNote& note);

}  // namespace tp
