# Helpers miss a restore of etcd that was compacted

**Found** by a tester of the operator's tools. etcd is backed up. The helpers are later restarted in their folders, and a newer run has blocks saved.
etcd is then restored, with its revision moved past the old one and compacted there, before the helpers reach it. No helper restarts, each takes no further part, and the job stays BUSY.
SIGTERM ends each with status 0 and no ledger parked, so deleting the folders loses the saved blocks.

**Cause.** `History` took "has been compacted" as proof that nothing went back. `Membership` then took the helper's own earlier entry for a newcomer's.

**Fix.** A helper whose last revision has been compacted cannot tell, so it restarts as after a restore. It leaves no word for the others, or one long pause would restart the pool. An entry that is older than a helper's own never displaces it.

Comparing the new listing with the old copy would spare that restart, but misses a backup that only lacks newer keys. A [later fix](compaction-restarted-the-pool.md) closes that gap, and compares.

**Test.** `test_a_restore_whose_revision_was_bumped_and_compacted` in `tests/cli/test_etcd_gone_back.py`.

**Cost.** A new watch may take one more read.
