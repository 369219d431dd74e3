# A removed run publishes into a fresh copy of its spin-up

**Found by** a tester of the fixes. Release 0.3.0 does the same.

**How it shows.** The idle `jet/spin`, with steps 0 and 1, is copied to `jet/exp`, where a job publishes step 2. `jet/exp` is removed, and the job saves step 3 before it stops.
The spin-up is copied to `jet/exp` again, and within 12 s the pool publishes the old step 3 there. A new job is told to give the folder another name. After that rename it sends
steps 2 to 4 with other values. Step 2 stays IN_DOUBT and step 3 gets `Conflict`. The finished run lacks step 2, and has the removed job's values in step 3.

**Cause,** from reading the code. [The check for an earlier copy](copy-passed-for-the-run.md) is made only by `open`, `record_epoch` and `write_snapshot`.
`RunFolder::check` goes by the uid, which a copy shares, so packs, `bring_back` and manifests go into the copy.

**Fix.** A helper's store knows the link that opened each of its runs, and every check of a declaration looks for that link too. So a copy counts as a removal for all writes, and they go aside.
Passing the link to each caller was the other way, but holders know only a run's id, and one caller that forgot it would bring the bug back.

**Test.** `test_a_removed_run_publishes_nothing_into_a_fresh_copy` in `tests/cli/test_swapped_runs.py`.

**Cost.** One more small read in each check of a run that has been resumed.
