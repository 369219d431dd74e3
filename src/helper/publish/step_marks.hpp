// A field's `missing_value` holds for all writers from the step that gives it. But writers never hear from
// each other, so one may have measured or rounded its cells without it. No I/O.
#pragma once

#include "helper/publish/step_sum.hpp"

namespace tp {

FieldMarks marks_among(const StepAttributes& attributes);
// Those that the step gives. A disputed one is withdrawn. `sum` has the step's first range.
FieldMarks marks_given(const StepSum& sum);

// The field with the `missing_value` that holds, if any does.
FieldSpec with_mark(FieldSpec field, const FieldMarks& marks);

// Rounding moves data onto a mark, or marks off it, past telling. So no step may be published with this.
std::optional<TilingFault> find_blind_rounding(const FieldSpec& marked, const FieldTotal& total);
// Whether its writers' statistics may have counted a mark, or left out data.
bool is_miscounted(const RunId& run, const FieldSpec& marked, const FieldTotal& total);

// Writers of earlier releases counted `missing_value` even if they knew it, and blocks that they saved may
// still wait.
bool may_count_missing_value(const RunId& run, const FieldSpec& marked, const Stats& stats);

}  // namespace tp
