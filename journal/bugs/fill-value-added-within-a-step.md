# Adding a fill value at the upgrade can strand a half-built step

**Found** by a tester of upgrades. Under release 0.3.0, one writer had ended a step with a lossy field that has a `missing_value` and no fill value. The others were then refused until they added one. They disagreed with the first, so the run published nothing more.

**Cause.** [The new refusal](whole-steps-ignored-missing-value.md) applies to the form that the saved part has.

**Fix.** A rank cannot see its peers' parts, so the assembler settles it. If a step is at fault and an earlier release declared its run, it is summed again, and a lossy field then takes its fill value from the writers that give one.
The first writer's marks have been quantised, and stay data, as 0.3.0 would have published them. The job is told so, as of a dispute. In a new run the disagreement is still an error.

**Cost.** A faulty step takes a read of the declaration, and in an earlier release's run a second reading of its sums.

**Test.** `test_its_other_writers_may_add_the_fill_value_that_they_are_asked_for`, on a store that 0.3.0 wrote.
