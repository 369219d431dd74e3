# 80,000 private uplinks stalled the pool

This is fixed in part, and that load has not been run again.

**Found** in the project's own [runs at scale](../../docs/scale.md): a stall of 52 s, with 32,637 sends in doubt. [Three causes](commits-queued-behind-the-crowd.md) were mended since, but that load was not run again.

**Shown** on the simulated clock, with 500 ranks of 4 KB and four helpers whose turns take time:

| A turn takes | Uplinks | In 20 s |
|--:|---|---|
| 0.5 ms | Private | All are saved, after 3.3 s |
| 1 ms | Private | All are saved, after 13 to 17 s, with 14 or 15 in doubt |
| 2 ms | Private | None is saved |
| 2 ms | Shared | All are saved |

So the pool did not slow down in step with its CPU: it [collapsed](starved-pool-collapses.md). It spent its turns on [what senders sent because they waited](../overload-of-a-pool.md).

**Test.** `simulation.starved_pool` is the third row. Every block must now be saved in those 20 s, with no late answer, and at most ten in doubt.
