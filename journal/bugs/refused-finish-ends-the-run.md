# A refused `finish` still ended the run for its connection

**Found** by the tester of the record. After `finish` had rightly got `Conflict`, that rank's later blocks got `Closed`.

**Cause.** `Watch` kept the last step although the pool had refused it.

**Fix.** It forgets an end that the pool refuses.

**Test.** `test_a_refused_finish_has_no_effect`.

**Cost.** None.
