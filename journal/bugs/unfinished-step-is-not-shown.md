# Unfinished step is not shown

**Found by** a tester of the dashboard.

**How it shows.** If a step's only writer puts 24 MB and is killed, neither `status` nor the page shows that step.

**Cause.** Both took their steps from the ledger, which has no vote until a writer ends the step.

**Fix.** `status` and the page add that step from the helpers' counts of what they have staged. It is an alert only once the writers have gone, since a living one may take any time to end a step.

**Test.** `test_a_step_that_no_writer_has_ended_is_shown`, `Board.AnUnendedStepIsAnAlertOnceItsWritersHaveGone`.

**Cost.** Nothing of such a step is acknowledged, and nothing durable names it. So it shows only to the operator, and only while the run is in the pool and one of those helpers lives.
