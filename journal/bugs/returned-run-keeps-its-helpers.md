# A run that returns without what was put aside keeps three helpers

**Found** by the tester of the record. An open run was archived, went idle, and had its part of `.removed/` deleted. After its return it cannot be closed, and its former members cannot drain.

**Cause.** The link that parked the ledger was only in `.removed/`. The folder's last link names members that have dropped their copies, which looks just like three emptied disks.

**Considered.** Taking three empty members for a parked ledger would forget votes on an absence. Keeping the link elsewhere would work, at a file for each such run for good.

**Fix.** As for [emptied disks](restored-pool-waits-for-nobody.md): the members may drain, and `forget` frees the run.

**Test.** `test_a_run_that_returns_without_what_was_put_aside_keeps_no_helper` in `tests/faults/test_recovery.py`.
