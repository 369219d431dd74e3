# A later step passed steps that were still queued

**Found** by a tester of the fixes. An overtaken connection published steps 0, 1, 2, 3 and 6. Steps 4 and 5 failed, and could not be begun again.

**Cause.** A look at the seat reset the count while new steps were queued at their old indexes, so the next step took the first free one.

**Fix.** The count stays while such a step is queued, and all [move together](overtaken-connection-got-a-conflict.md).

**Test.** `test_a_look_at_the_seat_lets_no_step_pass_those_that_wait`.

**Cost.** None.
