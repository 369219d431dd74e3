# `migrate` with another pool's file deleted the votes

**Found** by a tester of the operator's tools.

**Cause.** A run that the store lacked was taken for a removed one, and one that another pool had for one that had moved on.

**Fix.** If the folders have votes, something must tie them to the pool: etcd has their ledger's random id, a member's incarnation or a folder's path, or the store has one of their runs and no other pool keeps it. Otherwise nothing is changed.

**Test.** `test_another_pools_file_is_refused` in `tests/cli/test_killed_release.py`.

**Cost.** With an empty etcd and every run archived, a run must be put back first. The test of that case now expects the refusal, and expects success with etcd kept.

**A namesake counted as a tie,** since runs of those releases have no random uid. It no longer does if it has published fewer steps than the copies say, or is at rest without their blocks.
Two pools that were both killed, with empty etcds and runs that agree so far, can have identical stores, so no rule tells them apart. The old votes are therefore moved to `earlier-votes/`, and the mistake can be undone.
The tests are `test_a_shorter_namesake_does_not_make_a_store_the_folders_own` and `test_a_migration_to_the_wrong_store_can_be_undone`.

**How it ended.** A name or a path is no proof, so `migrate` no longer acts on one. It goes on by itself only if etcd or the store has a random number that the folders have too: a ledger's id or a member's incarnation.
Otherwise it changes nothing, says what it cannot tell, and waits for the operator's `--vouch`. A local pool needs none, since its folder has all its helpers' and no others.
The test is `test_a_killed_pool_with_a_like_run_is_not_taken_for_the_folders_own`.
