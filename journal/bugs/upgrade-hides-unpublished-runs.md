# An upgrade hides the runs that have unpublished blocks

**Found by** the tester of the operator's tools.

**How it shows.** A pool of release 0.2.0 is stopped while a step lacks a block, and upgraded as the manual says. `status` then lists no run
and says Healthy. Only `status --simulation NAME` shows it.

**Cause.** By reading: listings go by notes that, for a run that an earlier release parked, only `migrate` writes
(`helper/ledger/left_runs.cpp`).

**Fix.** The oldest helper writes the notes for the runs that the earlier release left in etcd.

**Test.** `test_status_lists_the_unpublished_runs_of_a_stopped_pool_that_was_upgraded` in `tests/faults/test_recovery.py`.

**Cost.** A few reads for each such run, whenever another helper becomes the oldest.

**On an empty etcd** such runs stayed hidden. The notes are now written by [one walk of the store](../upgrade-once.md), which asks etcd nothing.
The test is `test_a_pool_finds_the_unpublished_runs_of_a_stopped_release_on_an_empty_etcd`.
