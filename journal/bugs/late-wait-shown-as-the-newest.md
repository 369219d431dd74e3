# A late block's wait was shown as the newest step's

**Found** by an independent test in a browser. Step 1 waited 13.7 s, and the page gave that for step 2, which had waited 29 ms.

**Cause.** A helper added each saved block's wait to its newest step, whatever the block's own was. The page did the same with a stall that ended between two looks.

**Fix.** Both keep the step with the wait. A helper that is paused in a commit also leaves its own pause out, since the rank has most likely been answered by another.

**Tests.** `Health.ALateBlocksWaitIsNotTheNewestSteps` and `Board.NoStallFallsBetweenTwoLooksAndEachIsChartedOnce`. It cost nothing that was seen.

The pause in a commit has no test. One was tried, which stopped each member for 3 s at the sync of its vote. It passed without the fix too, so it was not kept: such a commit is past its deadline, and reports no wait.
Only a pause between the decision and the report shows the fault, and no system call marks that point.
