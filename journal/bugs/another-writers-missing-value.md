# One writer's `missing_value` did not bear on the others' cells

**Found** by a tester of the fixes. Only writer 0 gave the attribute, and only at step 0. In other writers' cells, and in its own after a restart, the mark's float32 twin stayed data, `as_float32` rounded data onto the mark, and an error bound quantised marks into data.

**Cause.** Only the connection that gave a mark knew it, and the assembler checked nothing.

**Fix.** Each section records the mark that its writer knew, and the assembler holds it against the run's. A process keeps its marks from one connection to the next. If twins may be left, the manifest names the mark, and every reader replaces them. The other two cases cannot be mended: a rank never hears from its peers, and once it has rounded, a mark and its neighbour are the same bits. Such a step is published, and reported as a dispute. Masking all cells near the mark would hide data, and refusing the step would strand saved blocks.

**Test.** `test_one_writers_missing_value_binds_the_others_and_outlasts_the_helpers` and `test_cells_that_were_rounded_without_the_missing_value_are_reported`. `test_data_is_not_rounded_onto_another_writers_missing_value` is expected to fail: its cell is saved before any writer has given the mark.

**Cost.** An optional member of a section, of a sum's field and of a manifest's field. An assembler that takes a run over reads its attributes once. With `as_float32` or an error bound, a job whose writers do not all give the mark now gets an error, even if no cell was near it.

**Why what is left has no fix.** Writer 0 sends -1.00000001 with `as_float32`, and gets SAVED. Only then does writer 1 say that -1 is the mark. Had writer 0 sent -1, a mark, the pool would hold the same bytes: in a trial it took one for a resend of the other.
One must read as data and the other not. To differ, writer 0 would have to wait for its peers, which no call may, or keep what rounding removes, which is what `as_float32` and a bound are there to drop.
