# BUSY followed IN_DOUBT

**Found** by a tester of open leads. A connection whose writer another had taken further was cut off as it asked where its step was.

**Cause.** That IN_DOUBT left no note in the rank's history.

**Fix.** Every IN_DOUBT of an ending does.

**Test.** `test_a_step_that_was_in_doubt_is_never_busy`.

**Cost.** None.
