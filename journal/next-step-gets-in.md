# The next step always gets in

**Problem.** What lies behind a run's next step can be neither published nor deleted. If it takes all of some room, and the next step needs that room, nothing ever moves. Testers showed that for
[the staging space](bugs/drain-shuts-out-the-straggler.md), [an uplink](bugs/uplink-shuts-out-the-straggler.md) and [a quota](bugs/unended-parts-fill-the-quota.md). Each place had an exception of its own, or none.

**The rule.** The blocks that complete a run's next step always get in. [protocol.md](../docs/protocol.md#the-next-step) says how each kind of room keeps it.

## Staging space

| Option | Outcome |
|---|---|
| Keep a step's worth on each helper | Not built. A step can be larger than the space, and there may be 40 runs |
| Let any run's next step use the room for repairs | Not built. With the store down, a burst would take the room that protects saved blocks |
| **A narrow lane in the margin, shut while the store is down** | Chosen. A block leaves it as soon as it is stored, so a step of any size passes |

The ledger says which step is next. A helper used to know that only of runs whose later packs it held itself. Each user has a lane, since one whom the store refuses would block it.

## Quotas

Letting in every step that is begun would make a quota mean nothing for a run of one huge step. So a step passes if a later one has bytes. Where the unfinished steps of several runs fill the quota
between them, the run that has got furthest goes on, up to twice the quota, which also allows for [a dead attempt](bugs/dead-attempt-fills-the-quota.md).

## The simulation

`--full-store` has one to three runs with a late rank each, and a store of 6 to 12 steps in which a published step takes no room. Up to three helpers drain or die once all is full. Some seeds have a quota, and in some the store
takes no write at all for 20 s, as in [the full load that failed](scale-runs.md#the-first-try-at-the-full-load-failed). Every step must be published in the end.

With one failure borne, 200 seeds passed, also those with the outage. So the staging space that filled at the full load empties once the store takes writes, at this scale. That was not repeated on machines.

## What is left

With two failures, 7 of 200 seeds stuck, in stores of two to four steps for each run. In the traces that were read, the lane worked and the store was full of unpublished packs. One had filled with the steps just after the next, which needed no ballast.
So while room is scarce, every later step now needs it, and each run adds its own. That ended the seeds in which no step was published, but 7 still stuck later (`simulate --full-store --failures 2 --seeds 200`).
Ballast follows what lies ahead, and the next steps of three runs, with the copies that retries leave, probably need more than that.
It was [those copies](bugs/busy-blocks-filled-the-store.md). Without them no seed of 400 sticks. One still fails the plot's check, since published steps fill its quota, and its user deletes none.

With one failure, 2 of 800 seeds stuck later on. In the one that was read, room no longer counted as scarce, and the later packs of moving runs filled a store that cannot tell its space. Such a store now stays scarce for an hour.
One that fills in that way for the first time can still stick.

In general no rule for writing can help. Two runs each send half a step, which must be stored to free the staging space. Only their other halves show that the two do not fit together, since compressed sizes are not known before.
By then the only way out is to take a stored pack back, and [that is unsafe](ballast-for-a-full-store.md#options). Storing only one run's incomplete step at a time would make every run wait for another's dead rank.
`test_runs_whose_next_steps_fit_only_one_at_a_time_take_turns` shows it. Closing and deleting one of the runs frees the other.
