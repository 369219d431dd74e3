# A run that was restored as it was while open kept its helpers

**Found by** a tester of upgrades and restores. The run could not be closed, its former members could not drain, and `forget` refused them as alive.

**Cause.** The folder's last link names members that have long dropped that epoch. Its successors may be at work elsewhere, so the pool cannot go on by itself.

**Fix.** They may drain, and `forget` gives up a living helper's part in such an epoch.

**Test.** `test_forget_frees_a_run_that_is_restored_as_it_was_while_open` in `tests/faults/test_recovery.py`.

**A later link came back.** If a member restarted first, its journal put the parked or closed link into the folder, which lacks that link's snapshot. Both have the same opening.
But a snapshot is durable before its link is decided, and is never deleted. So a parking counts for a folder only if that has its link, or the snapshot is there or aside. The test is `test_a_run_that_is_restored_as_it_was_while_open_gets_no_later_link`.
It costs one more look for each parking. A later link with members can still come back from a helper that had left the ledger before its parking. That changes only whom `forget` must name, or closes a run whose closing had begun.
