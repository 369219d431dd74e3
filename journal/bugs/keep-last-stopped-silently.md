# `keep_last` stopped with no word

**Found** by the tester of the fixes to upkeep: with `drop_snapshots` and no window nothing expired, and with closed windows `status` did not name the run. No release had this.

**Cause.** Snapshots never counted among the last steps, even where none is dropped. A count that waited for a window was not reported.

**Fix.** They count while the run has no window, and then stay. A count that closed windows hold up is reported.

**Test.** `test_snapshots_that_have_no_window_count_among_the_last_steps` and `Visit.SaysThatClosedWindowsKeepItFromCountingTheLastSteps`.

**Cost.** None.
