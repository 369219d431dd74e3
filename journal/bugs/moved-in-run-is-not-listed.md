# An idle run that was moved in is missing from `status`

**Found** among the [open leads](../leads-ledgers.md). A run's folder was moved into another pool's store while it had an unpublished block. `ls` and `status --simulation` show it, and plain `status` only once a job has opened it.

**Cause.** Plain `status` lists idle runs by their notes, which lie outside the runs' folders. So the note stays in the first store.

**Not fixed.** `status` would have to read every run of the store to find it. That was not tried. The run goes on with all its blocks.

**Test.** `test_status_lists_an_idle_run_that_was_moved_in` is expected to fail.
