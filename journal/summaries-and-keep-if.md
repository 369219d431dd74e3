# Summaries and `keep_if`

**Problem.** The pool deleted a step's statistics and pictures with its values, so nobody could keep the results and drop the raw bytes.

## Where summaries lie

| Option | Outcome |
|---|---|
| Leave the manifest, index and pictures, and delete only the packs | Lost. An empty manifest is what proves a deletion to every reader and helper. A series would take two requests for each step, and an index is mostly boxes. |
| A run of its own, as derived steps have | Lost. It has five files for each step, `rm` of the source would not reach it, and every kept step would be summarised for nothing. |
| A file for each batch of dropped steps | Lost. A live run drops one step in each visit. |
| One file that is rewritten | Lost. Visits may overlap, and a store has no compare-and-swap. |
| Immutable files, each taking in the small ones before it | Chosen. 200 steps that go one by one never have over 8 files, and each summary is written about log2 n times. |

A file may be removed only once another has its summaries, and two writers must not each remove the other's. Ordering files by their sets of steps is not enough: a deletion makes a smaller set replace a larger one,
while a slow writer makes the larger one again and removes the smaller. So a name has a round, and only a higher round replaces a file.

A deletion is a mark in the run's folder, as for steps. It hides a summary that a paused visit writes later, and it changes the listing by which usage knows that a quiet run must be measured again.

A summary opens as a `Step` without values. So the C calls, `show` and the dashboard needed no second form of an analysis. For xarray and the exports the figures are the dataset's tracks, which all three already wrote.

## The rule

`keep_if` is one more way to find a step's content droppable. The wait for windows and derived steps, the marks and the cursors are those of `drop_snapshots`.
No verdict is stored: it is a function of published steps, and any doubt keeps the step.

| Choice | Why |
|---|---|
| Any NaN or infinite part of the condition keeps the step | `max(u) / mean(u) > 3` is false for 0 / 0. |
| A NaN in what a named field is derived from keeps it | `where(u > 50, u, 0)` hides it. |
| Each level is judged | The finest level has the extremes, and the analysis of a field is that of its coarsest. |
| No quantiles | They are estimates, so "false" would be no proof. |
| A bare derived name is refused | `ke > 50` is the likeliest slip. A bare name that is sent may be a scalar, which only a step can tell. |

`keep_last` leaves summaries too, since it is the usual way to keep a few snapshots of a long run. The cost is that such a run now grows by about 1 KB for each field and step.
In a store that takes no write, `keep_last` and `drop_snapshots` go without a summary, since they are what frees it. So they do while a shard with the step's index or pictures is away: waiting for it stopped all expiry in the run. `keep_if` waits in both cases.

## Not built

The sweep that follows a shard's return could still write the summaries that were missed, if their files stayed until then.
A summary has all its step's pictures in memory while it is written. The loss of a whole folder `summaries` does not show. A timeline has no `summaries` call in Python, only xarray's and the exports'.
