# A refused `finish` still ends the run for its connection

**Open.** Found by the tester of the record. One rank has saved its block of step 2. Another calls `finish(1)` and rightly gets `Conflict`. Its own block of step 2 then gets `Closed`, so that step is never published.

**Cause.** `Watch::leave` keeps the last step although the pool has refused it. No fix has been tried. A new connection can send the block.

**Test.** `test_a_refused_finish_has_no_effect` is expected to fail.
