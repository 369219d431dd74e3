# A wide step's analysis held up other runs

**Found** by the tester of the readers: one user's plug-ins hung for 40 s, and another's step with no analysis waited as long. Both had 1,500 fields of 64 components.

**Cause.** [A fix](wide-steps-exhausted-helpers.md) let a helper draft one wide step at a time, and the step kept that turn through its analyses.

**Fix.** The turn ends with the draft. Finished drafts count against their owner, whose next wide step waits while those take over 192 MiB.

**Test.** `test_a_wide_step_s_hung_plugin_holds_up_no_other_wide_step`.

**Cost.** Each user with hanging analyses of wide steps can take that much of a helper's memory.
