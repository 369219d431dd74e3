# `migrate` on copies ran beside living helpers

**Found** by a tester of the operator's tools, who rehearsed on copies of the folders while the earlier release ran. After a clean stop and upgrade, the blocks saved since the rehearsal were gone.

**Cause.** Only a folder's lock showed that a helper ran, and a copy has none. The rehearsal's link outranked the later snapshot.

**Fix.** `migrate` waits until etcd has no key under `pool/alive/`, and refuses if one is left after 20 seconds.

**Test.** `test_nothing_is_migrated_while_etcd_shows_a_helper_running` in `tests/cli/test_migration_faults.py`.

**Cost.** Just after a kill, or a start of etcd, it waits some seconds for the leases to end.

**The earlier release can still go on,** if it was paused, has another etcd, or is started again in the original folders. That leaves a trace: a later snapshot of its own if it was stopped, or votes that the migration lacks if it was killed.
With either, helpers and `migrate` refuse the run, and name the link to delete. Nothing is dropped meanwhile. The test is `test_what_an_earlier_release_parks_after_a_migration_of_copies_is_kept`.
