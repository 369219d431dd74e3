# BUSY came late at the full load

This is not fixed.

**Found** in the project's own [run at the full load](../../docs/scale.md#the-full-load): 909 BUSY answers of the first burst took 2.0 to 2.7 s.

**Cause,** likely but not proved for that run. The slow senders had CPU withheld, and [one sender beside a spinning process](../leads-crowds.md#909-late-busy-answers-at-the-full-load) shows the same.
An answer needs several turns of a rank's loop, and each waits for the turns of all other ranks on that core.

**Shown** on the simulated clock, where 200 ranks and their uplink share a core. Three seeds each:

| A turn takes | Slowest answer |
|--:|---|
| 0.3 ms | Under 2 s |
| 0.6 ms | 3.4 to 3.5 s, and nearly every BUSY is late |
| 1 ms | Some blocks are not saved in 100 s |

The simulated ranks do not [take turns](starved-ranks-answered-late.md#ranks-take-turns) as real ones do, and the turns' lengths were chosen, not measured.

**Test.** `simulation.starved_ranks` is expected to fail. With turns of 2 ms for 8 s, the slowest answer takes 3.2 to 4.0 s. It must stay under 4.4 s, no send may end in doubt, and once the CPU is back every block must be saved within 10 s.
