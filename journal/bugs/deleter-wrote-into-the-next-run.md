# A paused deleter emptied the next run of its name

**Found** by the tester of windows and deletion: it resumed after the folder was archived and the job run again, and destroyed 400 steps. With no pause, it made the old folder again, which blocked the name.

**Cause.** It checked the uid once, and then worked by path for up to 512 steps.

**Fix.** Deletion, receipts, rules and the marks of closed windows go through the run's `RunFolder`.

**Test.** `Visit.LeavesAMovedRunAndItsNamesakeAlone` moves the folder before each call in turn.

**Cost.** That of `RunFolder`.
