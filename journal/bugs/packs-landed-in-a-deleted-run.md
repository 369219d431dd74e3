# Packs landed in a run that was deleted

**Found** by an independent test of full stores. Seconds after `rm --all` had succeeded, 0.5 to 3.5 MiB of an 80 MiB run were written to its folder. `ls` did not show them, and no command removed them.

**Cause.** A holder can write its copy after the other holder has, and the run has closed. It removed such a pack only if the step had a manifest, which a step behind a gap never gets.

**Fix.** After it has written a pack of a run that is closed or has left the pool, a holder looks for the mark `deleted`, and if that is there it empties the step's folder. `rm` goes through the steps once more after it has written the mark. Each writes and then looks, so one of them sees the other.

**Test.** `test_a_pack_that_lands_after_its_run_is_deleted_is_removed` and the test after it fail without the fix.

**Cost.** One read for each pack of such a run, and one listing for `rm --all`. Packs of open runs cost no more.

**Where it ends.** A holder that is cut off from etcd and still takes the run for open does not look. Nor does one that leaves a stripe in the store.
