# A failing mount ended a helper that was starting

**Found** by an independent test with a file system that fails on cue. While the store's mount gave I/O errors, each helper that started exited with 1, so a rolling restart emptied the pool.

**Cause.** `open_posix_store` took any error in resolving the path for a mistake in the location, which is final.

**Fix.** Only a loop, an overlong name or a refused permission is. After any other error the helper serves, and tries the store again.

**Test.** `test_a_helper_that_starts_while_the_store_s_mount_fails_waits_for_it` fails without the fix.
