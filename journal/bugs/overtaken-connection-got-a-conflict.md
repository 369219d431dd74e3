# An overtaken connection got a false conflict

**Found** by a tester of the writers. After a worker had ended steps of its rank's writer, the rank's next new step failed.

**Cause.** A step's index is counted, and not asked for.

**Fix.** After the conflict, the writer moves that step and those behind it to the seat's true place. Each ending names the step before it, so an attempt that is still under way at its old index cannot be committed out of order. [A step of several parts cannot be moved](../writing-whole-steps.md#a-connection-that-another-has-overtaken). Nor can one with a static field. A tester of the fix found that a moved step named a long attribute by an index that had only been counted. Only a saved step's is named now: `test_a_moved_step_keeps_its_long_attribute`.

**Test.** `test_a_connection_that_another_has_overtaken_may_end_a_new_step` and `test_an_overtaken_connection_may_submit_a_row_of_new_steps`. `test_steps_that_are_begun_again_after_a_conflict_are_saved` now gets its conflict from a static field.

**Cost.** `end` answers BUSY once.

**Since** the [index is bound late](../writing-whole-steps.md#binding-the-index-late), a step of any size finds its place, and `end` needs no second call.
