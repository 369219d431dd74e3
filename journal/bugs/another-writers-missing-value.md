# One writer's `missing_value` did not bear on the others' cells

**Found** by a tester of the fixes. Only writer 0 gave the attribute, and only at step 0. In other writers' cells, and in its own after a restart, the mark's float32 twin stayed data, `as_float32` rounded data onto the mark, and an error bound quantised marks into data.

**Cause.** Only the connection that gave a mark knew it, and the assembler checked nothing.

**Fix.** Each section records the mark that its writer knew, and the assembler [holds it against the run's](../marks-of-no-data.md). A process keeps its marks from one connection to the next. A lossless field is counted again. A step that was rounded without the mark is not published, and the job fails.
The first fix published such a step and reported it, which left a wrong value in the store.

**Why the step cannot be mended.** Writer 0 sends -1.00000001 with `as_float32`, and gets SAVED. Only then does writer 1 say that -1 is the mark. Had writer 0 sent -1, a mark, the pool would hold the same bytes.

**Tests.** `test_one_writers_missing_value_binds_the_others_and_outlasts_the_helpers`, `test_cells_that_were_rounded_without_the_missing_value_are_not_published` and `test_data_is_not_rounded_onto_another_writers_missing_value`.

**Cost.** An assembler that takes a run over reads its attributes once. With `as_float32` or an error bound, a job whose writers do not all give the mark fails, even if no cell was near it. Runs of release 0.3.0 still get such steps, with a report.
