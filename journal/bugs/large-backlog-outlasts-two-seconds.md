# The repair of a large backlog outlasts 2 s

Open. No pool can promise every gap, but the case that was found [can be fixed](#what-a-second-reader-found).

**Found** by the tester of the core, with the store down and over 1 GB on each helper. A second disk that was lost 2 s after the first destroyed blocks.

**Cause.** Repair goes at the pace of the disks, and only the staging limit bounds what it has to move. [No gap can be promised](../repair-never-waits-for-the-store.md#why-no-gap-can-be-promised) in a pool that bears one failure.
That entry also has the attempt that wrote a quarter less, and still lost blocks in one run of three.

## Why no gap can be promised

The claim: a pool that bears one failure cannot promise, for any fixed gap T, to outlive a second loss T after the first while the store is down.

1. Let its helpers' disks and links move at most R bytes a second together, and let it have acknowledged blocks that are not in the store.
2. If those blocks survive any two losses as they lie, the pool bears two failures. That is `--failures 2`, with its cost in every burst.
3. Otherwise some pair of helpers, A and B, alone determines X > 0 of their bytes. After the loss of A, those X bytes must leave B before B is lost, which takes at least X / R. Coding does not help, since the bytes may be incompressible.
4. A power loss closes no link, so for some time it looks like a pause. A second loss within that time destroys the X bytes however small X is. So no design makes every gap safe.
5. For a given T, the pool must keep every pair's X under R T. It can do that only by refusing blocks, or by a third copy before it acknowledges them, which is point 2. Refusing stops every simulation early in an outage of the store, and R is not known beforehand: a disk or link may be slow just then.

A third copy of blocks that have waited long would shrink X in an outage, but not in a burst. It takes half as much room again, so that ranks stop sooner. It changes the odds and not the claim.

## What a second reader found

Points 1 to 4 stand, and so does the claim where nothing is known of R. But that covers less than this bug, in which sound disks of a known speed lost the race against a backlog that had lain idle for long.

Point 5 offers two ways to bound X, and there is a third that joins them. Give each block its further copy or parity *after* its acknowledgement, unless the store has taken it by then, and answer BUSY only while the blocks that still lack it exceed R T.
X then depends on how fast blocks come, and no longer on how long the store has been down. An outage stops no simulation early: it slows them to the pace of that work, and in stripes of six it takes a seventh more room, not a half.
R can be the speed that the helpers have lately measured. A disk that is far slower just then is a further fault, as is a second loss before the first can be noticed.

Its price is a longer stall in a burst that exceeds R T. Without the BUSY there is no such price, and only the last burst is exposed. Neither is built or measured. So this is a trade that has yet to be made, and the bug stays open.

**By default** the pool is safe within its promise of one failure. Repair begins at once and never waits for the store, `status` and the metrics give the exposed bytes, and a block that two losses have destroyed is reported, is never published as whole, and is taken again if it is resent.

**Test.** `Repair.ExpectedFailureABacklogOutlivesASecondLossAfterTwoSeconds` gives the other disks 3 s of copying, on the simulated clock. It loses 13 blocks of 60, and may lose at most 30.
