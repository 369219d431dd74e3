# The repair of a large backlog outlasts 2 s

This is not fixed.

**Found** by the tester of the core, with the store down and over 1 GB on each helper. A second disk that was lost 2 s after the first destroyed blocks.

**Cause.** Repair goes at the pace of the disks, and only the staging limit bounds what it has to move. [No gap can be promised](../repair-never-waits-for-the-store.md#why-no-gap-can-be-promised) in a pool that bears one failure.
That entry also has the attempt that wrote a quarter less, and still lost blocks in one run of three.

**Test.** `Repair.ExpectedFailureABacklogOutlivesASecondLossAfterTwoSeconds` gives the other disks 3 s of copying, on the simulated clock. It loses 13 blocks of 60, and may lose at most 30.
