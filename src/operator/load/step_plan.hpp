// What the writers of a load of whole steps put into each step. The workload must have passed its check.
#pragma once

#include "common/format/part.hpp"
#include "operator/load/workload.hpp"

namespace tp::load {

constexpr uint32_t kAmrLevels = 3;
inline uint32_t levels_of(const Workload& workload) {
  return workload.load == LoadKind::kAmr ? kAmrLevels : 1;
}

// One field on one level, or a column.
struct PlannedField {
  FieldSpec spec;  // Normalized.
  ArrayKind kind = ArrayKind::kBoxes;
  uint32_t level = 0;
  uint32_t serial = 0;  // Gives it values of its own.
};

// Writers number their steps irregularly.
constexpr int64_t planned_number(StepIndex step) { return static_cast<int64_t>(100 + 10 * step + step % 3); }

// The part of check_workload() that is about such loads.
Result<> check_step_plan(const Workload& workload);

// In the order in which a writer puts them.
std::vector<PlannedField> planned_fields(const Workload& workload, uint32_t simulation);
// The boxes that a writer has of every field on this level. Those of columns count its own rows from 0.
std::vector<Box> planned_boxes(const Workload& workload, const RankId& id, StepIndex step, uint32_t level);

struct StepSize {
  uint64_t arrays = 0;
  uint64_t raw_bytes = 0;
};
// Of what one rank sends in a step, in a load of any kind.
StepSize planned_size(const Workload& workload, const RankId& id, StepIndex step);

// One version of one writer's step.
struct WritersStep {
  RankId id;
  StepIndex step = 0;
  uint32_t variant = 0;
};
// The values of a planned box, or of any box inside one.
void fill_planned(const FieldSource& source, const WritersStep& of, const PlannedField& field, Box box,
                  std::span<std::byte> values);

}  // namespace tp::load
