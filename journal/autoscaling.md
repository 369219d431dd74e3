# Sizing the pool from its load

## The problem

The design load is 640 GB in one burst every 30 s. At about 1 GB/s a helper, its average keeps 21 helpers busy, but saving a
burst in 2 s takes 320. A rule about utilisation sees the first number, and users feel the second. A rule that looks only at
the present sees an idle pool for most of each period, and would drain it between bursts.

## What was compared

A second-by-second model of a pool (`tests/scaling/policy_test.cpp`) ran 40 aligned simulations from 4 helpers, with a
tenth of noise in each burst's cost. The alternatives are the policy with one part taken away; commit 591fabf has
them as `Policy.DISABLED_CompareAlternatives`.

| Rule | Size after one burst | Stall of the second, s | Final size | Final stall, s |
|---|---|---|---|---|
| Utilisation: a burst may take 60% of the period | 11 | 54 | 44 | 15 |
| A 2 s target, with work dated when it is served | 63 | 8 | 187 | 4 |
| **A 2 s target, with work dated when it was first offered** | 385 | 2 | 385 | 2 |

A small pool spreads a burst out, so dating work by when it is served makes the load look milder than it is, and the size
settles at half the need. With dates of first offers the same formula covers steady load too: the same 40 simulations
taking turns get 44 helpers.

After a 600 s store outage, ten simulations send their missed steps back to back. Taken as load, that grew the pool
from 90 to 287 helpers. The policy now stops its clock until the store is back and the pool has been idle once.

Two choices were made by argument, and not measured against each other:

- Growth needs ranks to have queued. A helper counts as busy while it waits for a slow rank's bytes, and every added helper would.
- Memory is 2.5 of a run's own periods, and 120 s at least. One fixed window is either too short for a 10-minute period or
  keeps helpers long after a 30 s one has ended.

## On a real pool

Four simulations of 200 ranks, 8 MiB blocks, five steps 30 s apart, each starting 30 s after the last; `--min 3 --max 64
--target-stall 1`. One run, on a 32-core machine whose load average from other work was 35 to 100.

| Time, s | 0 | 30 | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 360 |
|---|---|---|---|---|---|---|---|---|---|---|
| Simulations writing | 1 | 2 | 3 | 4 | 4 | 3 | 2 | 1 | 0 | 0 |
| Stall, s | 0.54 | 2.23 | 0.89 | 1.43 | 1.69 | 0.59 | 0.37 | 0.17 | | |
| Helpers afterwards | 3 | 7 | 7 | 11 | 21 | 21 | 21 | 21 | 9 | 3 |

The size rose and fell once. The same burst was measured as 8.4 helpers' worth at 90 s and 16.8 at 120 s, when helpers had to
compete for cores: work is busy time, not CPU time, so that a limit in the network or the disks counts too. The price is
that a pool on a saturated machine grows without gain.

## Wrong guesses

- Work was first dated to the middle of the second in which it was served, less its wait. In a real run with a 0.5 s target,
  a second simulation then did not grow the pool at all; a short burst that straddles two surveys looks half as heavy that
  way. Helpers now report the sum of their blocks' first-attempt times by their own clocks, which gives the mean age exactly.
- The helpers' existing figure for a block's wait left out the time that the helper itself held the offer.
- The model first offered every missed burst at its due time, and showed no harm from an outage. Real ranks offer a step only
  when the last is saved.
- A test expected no change at all once a steady load was met. With the size just at the need, noise caused one late step up,
  35 to 44. The size never stepped back, and the test now asserts that.

## Jobs that run and never join

With `--max 10`, the Slurm hook submitted 20 jobs in 95 s when helpers started but could not join: it counted queued jobs, and took a running one for
an active helper. Counting all jobs against the wanted size bounds that, but overshoots by the helpers that are not Slurm's, such as the seeds. So the hook is told which helpers
are active, and counts the other jobs. That leaves jobs which fail at once, of which Slurm shows nothing. For those, and for hooks of other schedulers, `autoscale` doubles the
time between requests that change nothing.
