# A cut-off helper added 4.2 s to a large block on a busy disk

This is fixed in part.

**Found** by a plain run of the tests. In `test_large_blocks.py`, one cut-off helper added 4.2 s to a block of 128 MiB, and another run waited 2.9 s. Three other tests were using the same disk.

**Shown again** with four copies of that case at once, beside `dd` writing to that disk. Each row is of 16 runs.

| Beside | The fault | Added to the block | The other run waited |
|---|---|---|---|
| Nothing | Cut off | 0.6 to 1.2 s | Up to 0.7 s |
| Three `dd` | Cut off | 0.1 to 2.0 s | Up to 1.5 s |
| Four `dd` | Cut off | 0.3 to 4.2 s | Up to 2.7 s |
| Four `dd` | None | -0.9 to 0.6 s | Up to 1.2 s |

**Cause,** read from a trace of the copies. The fault was noticed within a second. But the hedge must sync the block once more, and that took up to 3.2 s.
So this is [the case of a disk that needs over a second for a block](large-block-held-by-one-helper.md). Three things make it worse. The uplink hedges the raw block while the first helper's own hedge is under way.
Helpers begin to repair the record before it is saved. And the other run's small blocks wait behind the large write in the journal.

**The test** compared a block with the fault and an earlier one without it, while other tests changed the disk's load between the two. The promise is for the same load, so the test now has the machine to itself. Its limits are the same.
`SlowBlock.ExpectedFailureAPauseAddsUnderTwoSecondsIfTheLinkNeedsThree` shows the open bug.

**A silent helper no longer costs a sync to notice.** The wait for a receipt grows with what other disks take, so on a slow disk a pause or a cut cost one sync before the hedge began, and the hedge another.
A sender now pings the holder of a piece of over 16 MiB while it waits. It hedges after 0.5 s without an answer, or 0.15 s if the machine acknowledges nothing. `SlowSync` has that with syncs of 3 s.

A fault late in the sync, or a hung disk, still costs a whole sync, and small blocks still wait behind a large one in the journal. Both end only when a large block travels as small pieces that are placed one by one.

**It can still fail** on a disk that needs well over a second for 128 MiB. In 18 cases on two cores of a busy machine, the block took 0.5 to 1.0 s without the fault, and the fault added 0.1 to 1.0 s, and once 1.6 s.
