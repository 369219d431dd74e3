# A resend of a worker's step gave the next a false conflict

**Found by** a tester of the fixes.

**How it showed.** A forked worker wrote steps 1 and 2. Its parent sent 2 again, and before that was answered, a new step of several parts. That one got "has already ended step 1 in the place of step 3".

**Cause.** The parent took its resend for a new step, and counted on from it. [Catching up](../writing-whole-steps.md#a-connection-that-another-has-overtaken) looks only at the first unsaved step, which had nowhere to move.

**Fix.** A new step that begins behind such a resend takes its place from what the worker has posted. It no longer rests on the resend, so it does not fail if that does.

**Tests.** `test_an_overtaken_connection_may_end_a_step_behind_those_that_it_resends` and `test_a_wrong_resend_does_not_take_the_next_step_with_it`.

Of 80 seeded runs in which two connections took turns, with resends and large steps, 38 failed before and none after.

**Cost.** One look at shared memory for each step.

**Then** the tester of this fix found false conflicts for a new step that is followed by a resend, and for a step that is resent twice, while the pool is slow to answer. A row of steps with a resend in it cannot move.
Shared memory and catching up are gone since: the [index is bound late](../writing-whole-steps.md#binding-the-index-late), and only the pool says what is a resend. `test_an_overtaken_connection_may_send_a_step_twice` passes.
