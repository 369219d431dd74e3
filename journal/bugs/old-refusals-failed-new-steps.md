# Old refusals failed steps that were begun again

**Found** by a tester of the writers. After one conflict with twelve steps in the buffer, the same steps failed about five more times, though the pool had refused none of them.

**Cause.** A refusal stayed noted for its index, and failed any later step behind it. The call that was to clear it was never made.

**Fix.** An attempt clears the refusal of its own index. That alone uncovered worse: an ending that the writer had dropped was still under way, and was committed once the steps that were begun again had filled the places before it.
So a refusal now also marks the later attempts that are under way, and those never get their turn.

**Tests.** `test_steps_that_are_begun_again_after_a_conflict_are_saved` and `OneSeat.AnEndingThatWasUnderWayAtARefusalNeverGetsItsTurn`.

**Cost.** None.
