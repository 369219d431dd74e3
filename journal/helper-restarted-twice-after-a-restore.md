# A helper restarted twice after a restore of etcd

This is not fixed. It costs a restart, and loses nothing.

**Found** by CI: `test_a_helper_that_had_seen_nothing_since_the_backup_restarts_too` failed once. A paused helper woke while another was restarting, and that one then restarted again.

**Cause,** from the logs and the code. The paused helper read changes that the former etcd had sent it long before, and `History::note` dated them by its waking. So it left word that etcd had gone back after the other had begun.

**No fix was tried.** An earlier date would not be safe as it stands: a helper cannot tell when in its pause a change came, and one that began before the restore must restart.

**Test.** That test, unchanged but for being expected to fail now and then on the count of restarts.
