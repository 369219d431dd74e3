# Old stall is drawn as new

**Found by** a tester of the dashboard.

**How it shows.** A dashboard that was started while most helpers were paused drew an old stall as new, once in three tries.

**Cause.** `take_ended_stalls` has the clock 0 for a helper that it has not heard.

**Fix.** A helper that is heard for the first time brings only the stalls that ended since the dashboard's first look.

**Test.** `Board.AHelperThatIsHeardLateBringsNoStallFromBeforeTheDashboardBegan`.
