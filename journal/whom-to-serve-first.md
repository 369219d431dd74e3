# Whom to serve first

A simulation waits for its slowest rank. If a burst's simulations get equal shares, all finish at about its end. If whole steps
go one after another, the average one finishes halfway. The risk was that helpers, which agree on the order without talking,
would lose throughput or starve a run.

The loser, equal shares block by block, is `TP_EQUAL_SHARES=1` in f563b8a. `./run bench uneven` sends 8 GB from eight simulations, one three
times as large as the others, with scattered due times and a straggler in each. Three runs:

| | Mean stall, s | Worst stall, s | Worst publish lag, s |
|---|---|---|---|
| Whole steps first | 0.71, 0.81, 0.90 | 1.25, 1.61, 1.64 | 0.22, 0.32, 0.27 |
| Equal shares | 1.07, 1.24, 1.11 | 1.31, 1.71, 1.64 | 0.54, 0.66, 0.64 |

**Whole steps first stays.** It cuts the mean by 27% and leaves the worst alone. It also halves the lag, which I had not expected: steps complete
one at a time, so their packs are not all written at once.

The gain is short of a half, partly because equal shares also finish the seven small simulations before the large one. With a 4.8 GB burst,
one run showed only 0.54 against 0.61 s: the burst was hardly longer than the stragglers' delay.
