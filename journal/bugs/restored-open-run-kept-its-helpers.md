# A run that was restored as it was while open kept its helpers

**Found by** a tester of upgrades and restores. The run could not be closed, its former members could not drain, and `forget` refused them as alive.

**Cause.** The folder's last link names members that have long dropped that epoch. Its successors may be at work elsewhere, so the pool cannot go on by itself.

**Fix.** They may drain, and `forget` gives up a living helper's part in such an epoch.

**Test.** `test_forget_frees_a_run_that_is_restored_as_it_was_while_open` in `tests/faults/test_recovery.py`.

**What is left.** If a member restarts first, its journal can put the later link into the folder, which lacks that link's snapshot. Both have the same opening, so nothing tells that from a lost snapshot.
