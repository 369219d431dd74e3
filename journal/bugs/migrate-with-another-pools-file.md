# `migrate` with another pool's file deleted the votes

**Found** by a tester of the operator's tools.

**Cause.** A run that the store lacked was taken for a removed one, and one that another pool had for one that had moved on.

**Fix.** If the folders have votes, something must tie them to the pool: etcd has their ledger's random id, a member's incarnation or a folder's path, or the store has one of their runs and no other pool keeps it. Otherwise nothing is changed.

**Test.** `test_another_pools_file_is_refused` in `tests/cli/test_killed_release.py`.

**Cost.** With an empty etcd and every run archived, a run must be put back first. The test of that case now expects the refusal, and expects success with etcd kept. Runs of those releases have no random uid, so a namesake of that age in the store of another pool may count as a tie.
