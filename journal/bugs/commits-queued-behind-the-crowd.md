# Commits queued behind the crowd

**Found** in the project's own runs at scale: 80,000 ranks with private uplinks stalled for 52 s, and 32,637 answers were IN_DOUBT.

**How it showed.** On one machine, with 16 helpers on one core and `tidepool generate --simulations 3 --ranks 2000 --block 8x8x16 --steps 2 --period 8 --uplink private` on five others.
We logged each commit. The median slow one took 0.5 s to be read, 0.7 s for its vote and 0.7 s to hear from a holder. Each hop waited for a whole turn of a helper's loop.

**Causes.**

1. An offer gave its connection the same precedence as a vote. So nearly all had it, and a turn served thousands.
2. A helper passed every prepare on at once, so the crowd queued at the members, ahead of the commits.
3. Late copies make helpers rest. A commit then went to another helper than its prepare had, often on a new connection.

**Fix.** Offers give no precedence, a helper prepares four batches of a run at a time, and a commit follows its prepare. The machine was shared, and the runs scatter widely:

| Program | IN_DOUBT, of 12,000 blocks | Worst stall, s |
|---|---|---|
| Before | 3,889, 2,078, 5,680 | 21, 16, 22 |
| Only the first | 204 | 10 |
| Only the second | 2 | 21 |
| All three | 0, 37, 38, 0, 10 | 4, 29, 31, 14, 15 |

**Left.** Late copies are still called back and offered to other helpers, which is most of the BUSY answers in the slow runs. With 64 helpers on that core the load did not end in 80 s: thousands of sends were in doubt,
and descriptors ran out. So [a starved pool](starved-pool-collapses.md) still collapses.

**Cost.** One helper prepares at most four batches of a run in each round trip to the members.

**Tests.** `ACrowdsPreparesReachTheMembersAFewAtATime` and `ACommitGoesToTheHelperThatPreparedItThoughThatRests`. None guards the offers' precedence, which the simulated network lacks.
