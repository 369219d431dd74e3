# A run's totals in the metrics

`run_blocks_total` and its two neighbours summed what helpers reported as staged. They missed what a helper took between the dashboard's last
look and its exit, which in a burst under resize is much, and all the past of one that missed the first look.

| Option | |
|---|---|
| A drainer passes its counts on | Still loses those of a killed helper, and counts repeats |
| Rename them | Honest, but breaks every query that uses them, and leaves no true total |
| Running totals in each manifest | Exact, but each publication would have to read the one before, which may be deleted |
| The dashboard reads each new manifest | Exact, for one read a step. Chosen |

They start at 0, and not at the run's whole past. That would take a read for every step of every open run at each start, and old steps
may be deleted. The page's "taken in" still comes from the helpers, so it says "at least".
