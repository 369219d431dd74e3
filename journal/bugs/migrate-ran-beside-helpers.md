# `migrate` on copies ran beside living helpers

**Found** by a tester of the operator's tools, who rehearsed on copies of the folders while the earlier release ran. After a clean stop and upgrade, the blocks saved since the rehearsal were gone.

**Cause.** Only a folder's lock showed that a helper ran, and a copy has none. The rehearsal's link outranked the later snapshot.

**Fix.** `migrate` waits until etcd has no key under `pool/alive/`, and refuses if one is left after 20 seconds.

**Test.** `test_nothing_is_migrated_while_etcd_shows_a_helper_running` in `tests/cli/test_migration_faults.py`.

**Cost.** Just after a kill, or a start of etcd, it waits some seconds for the leases to end.

**What is left.** A helper that is paused, cut off from etcd or on another etcd holds no lease there. And nothing keeps the earlier release from starting again in the original folders after their copies were migrated. Blocks that it then saves are lost in the same way. This follows from the code, and has not been run.
