# A commit waited twice for one faulty helper

**Found** by one seed of `simulate --long-queue`: a helper lost 9% of its packets, and a rank got IN_DOUBT.

**Cause.** An uplink has two batches of a step's commits out at a time, and the next waited up to 0.5 s for them. Both were stuck at that helper. The third then went to it too, in the instant before their hedges won, and was due
to be hedged 0.5 s later. A commit has only 0.9 s.

**Fix.** A commit waits 0.15 s at most for earlier batches, so it reaches a second helper within 0.65 s.

**Test.** `ACommitBehindStuckOnesStillGetsPastTheirHelperInTime`, which failed before.

**Cost.** While commits take over 0.15 s, an uplink sends more and smaller batches: up to 13 a second for a step, instead of 4.
