# A helper restarted twice after a restore of etcd

**Found** by CI: `test_a_helper_that_had_seen_nothing_since_the_backup_restarts_too` failed once. A paused helper woke while another was restarting, and that one then restarted again. Nothing was lost.

**Cause.** The paused helper read changes that the former etcd had sent it long before, and `History::note` dated them by its waking. So it left word that etcd had gone back after the other had begun.

**Fix.** `History` notes every 0.2 s that it is awake. For a second after a gap, it dates what it reads by the time before the gap.

**Test.** `test_one_that_reads_old_changes_on_waking_restarts_nobody_again`. The test that found it is no longer expected to fail.

**Cost.** One timer. A helper cannot tell when in its pause a change came. So its word does not reach one that began during the pause and before the restore, which must notice by its own checks.
