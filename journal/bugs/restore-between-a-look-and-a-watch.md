# A helper missed a restore of etcd that came just before its watch began

**Found** by `test_a_helper_that_had_seen_nothing_since_the_backup_restarts_too`, which failed 8 times in 120 on a busy machine. The paused helper never restarted.

**Cause.** A helper looked whether etcd had gone back, and then began its watch. It relied on a later restore to break that watch. One that was paused between the two steps watched the restored etcd and never looked again.
A new helper begins to watch as it begins to serve, which is when the test paused it.

**Fix.** `Watcher::stream` looks again once etcd has confirmed the watch, before it takes any change from it. The test then passed 120 times in 120.

**Test.** `test_a_helper_notices_that_etcd_was_emptied_just_before_its_watch_began`.

**Cost.** Two or three more reads of one key for each watch that begins.
