# A parked run was marked free before its blocks were in the store

**Found** by reading `settle`, and by an independent test of the operator's tools.

**Cause.** The mark came before the flush of unpublished steps, and also after a failure to publish. A draining settler did not flush at all, and a holder that did not answer was passed over.
Readers, `salvage` and other pools take the mark to mean that the store has all there is.

**Fix.** The free and closed marks come last, and only if each saved block is in the store or every helper has said that it lacks it.

**Test.** `tests/writer/test_finish.py::test_a_run_reads_as_idle_only_once_its_saved_blocks_are_in_the_store`. On 598ee29 the run read as idle with 9 of 16 steps' blocks stored.

**Cost.** Stopping a pool looks at each unpublished step. A paused holder of a block that has no other copy delays `tidepool close`, and the run's passing to another pool.
