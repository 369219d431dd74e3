# A step that `end` left BUSY was dropped in silence

**Found** by the tester of the clients: `close` and the job succeeded.

**Cause.** Only open steps were reported at close, and this one was in no backlog.

**Fix.** Any step in hand fails the close.

**Test.** `test_a_step_that_end_left_busy_fails_the_close`.

**Cost.** None.
