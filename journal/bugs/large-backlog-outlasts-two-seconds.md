# The repair of a large backlog outlasts 2 s

The case that was found, a backlog that lies idle, [is fixed](#reinforcing-an-idle-backlog). For a burst that has just arrived, [the only fix is to bear two failures](#the-last-burst). A backlog that [fills staging](#a-backlog-that-fills-staging) is fixed too.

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

## Reinforcing an idle backlog

That is built, without the BUSY. In a pool that bears one failure, a helper that holds over half its cache gives a third copy to each record that it packs, and a second parity to each of its stripes. Holders of two parities already knew how to work together.
It begins once a record has waited 1 s while the store takes nothing, or else 30 s, and pauses for repair and while blocks press in. So a burst with a sound store costs nothing.

| Option | Outcome |
|---|---|
| Three copies of everything | Simplest, but 2.6 times the room of stripes of six |
| A copy beside the parity | Twice the room, and two records of a stripe may be copied to each other's helpers |
| Take the room that is kept for repairs | It is too small for that, and the repair of the first loss needs it |
| Drop the further protection when staging fills | It would go just when the backlog is largest |
| A second parity or a third copy, in the room of new blocks | Chosen |

**Cost.** In an outage, staging takes an eighth fewer blocks in stripes of six, a quarter fewer in stripes of two, and a third fewer as copies. A second parity reads each record once.
The `Backlog` tests lose two disks at the same moment, and no block.

## The last burst

What is left is the time until that work is done. The BUSY that would bound it is not a cheaper way than `--failures 2`, but a dearer one:

6. Let a burst give a pair of helpers B bytes, with B far above R T. When its last block is acknowledged, all but R T of them must bear two losses already, by point 3.
7. So their further protection has crossed the links within the stall. Made by the sender, it costs one more parity for k records. That is `--failures 2`, to within the share R T / B.
8. Made by helpers after the acknowledgement, it costs at least k + 1 transfers for k records, since a parity depends on every record and they are on k machines. That is as much again as the burst itself.
9. A burst with B under R T needs no BUSY, and is still lost within the time of point 4.

So a pool that bounds the gap in every burst bears two failures, and pays for it. A pool that is set to bear one cannot.

A further reader could not refute that. Two failures cannot be the default, since they need five failure domains, and lengthen every stall.
To reinforce at once after every burst would repeat its traffic while the store is taking the same blocks, and still leave the time of point 4.

**By default** the pool is safe within its promise of one failure. Repair begins at once and never waits for the store, `status` and the metrics give the exposed bytes, and a block that two losses have destroyed is reported, is never published as whole, and is taken again if it is resent.

**Test.** `Repair.ExpectedFailureABurstOutlivesASecondLossAfterTwoSeconds` gives the other disks 3 s of copying, on the simulated clock. It loses 13 blocks of 60, and may lose at most 30.

## A backlog that fills staging

Blocks that filled staging left no room for their further protection, however long they waited. Now new blocks leave that room, and a helper answers BUSY that much sooner.

| Option | Outcome |
|---|---|
| Keep the room only while the store takes nothing | The first plan. But write-back yields to a burst until staging is crowded, so a helper may first try the store when it is full. A store can also fail just after that |
| Keep room for what the helper's own records still lack | Its copies go to others. A helper that is done first would give the room to new blocks, and the others would find none |
| Stop new blocks when all that is held passes the lower limit | A backlog that grows slowly would pay twice: 41% of the room for copies, not 64% |
| Always keep a helper's share, less what it has taken of others' | Chosen |

The share is half of its records that have copies, and as much as its first parities, or its part of full stripes if that is more. An eighth is added, since helpers fill unevenly.
A third copy is told so by the helper that made it. A restart forgets that, and the helper then keeps too much room until those records are stored.

**Cost.** Staging takes 36% fewer blocks as copies, 27% in stripes of two and 14% in stripes of six. A backlog that grew slowly paid nearly that already. What is new is that a burst with a sound store pays it too, if it is large enough to fill staging.
The full load gives each of 64 helpers about 1.2 GB, and the default limit now takes 2.8 GB there. Pools that bear two failures, or have two helpers, keep no such room. Nor does a helper whose whole backlog stays under 40 MiB.

**Tests.** `Backlog.OneThatFillsStagingOutlivesASecondLoss` lost blocks before. `Backlog.AllOfOneThatFillsStagingIsReinforcedHoweverFastItGrew` fills pools of three to eight, at once and slowly.
