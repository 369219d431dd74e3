# Exported bound fails in mixed steps

**Found by** a tester of the exports.

**How it shows.** If steps differ in their kind of bound, values can lie far outside an export's `tidepool_abs_error`. It stated 1e-5 for an error of 2,023.

**Cause.** `error_bound.cpp` keeps the largest bound of each kind, and both are stated for all steps.

**Fix.** A kind of bound is stated only if it holds for all steps and levels. In a mix, a pointwise bound counts as its share of the step's largest value.

**Test.** `test_an_exported_bound_holds_for_steps_with_different_kinds_of_bound`.

**Cost.** Opening a dataset with such a mix reads its steps twice.
