# BUSY followed IN_DOUBT

**Found** by a tester of open leads. A connection whose writer another had taken further was cut off as it asked where its step was.

**Cause.** That IN_DOUBT left no note in the rank's history.

**Fix.** Every IN_DOUBT of an ending does.

That left two answers that do not pass there. A writer that waits for its step's index answers by itself, and a block is in doubt until the rank has heard of the run's votes. A [load](leads-of-a-check-under-load.md) showed the first.
Now every answer of `end` goes through one call, which remembers the highest step that was in doubt, and the history notes each IN_DOUBT that it gives.

**Tests.** `test_a_step_that_was_in_doubt_is_never_busy` and `RankHistory.ABlockThatWasInDoubtBeforeTheVotesWereKnownIsNeverBusy`.

**Cost.** None.
