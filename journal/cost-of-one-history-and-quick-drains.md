# What one history and quick drains cost

A commit now asks a block's holders after the vote, which is one more round trip. Opens, manifests and drains have changed too. So 71125c33 was timed against 68db1369, which has none of that.

For blocks of 8 MiB, three runs show no clear cost in stall, lag or rate. Blocks of 4 KB take more CPU, and were slower in every pair of runs. A drain in a burst took 0.12 s longer at the median.

## Method

```sh
./run bench burst peak 4kb links-resize drain
```

Each commit had its own release build, made beforehand, and ran its own `bench/run.py`, which is what that command starts. The loads are the same in both. [Performance](../docs/performance.md) describes them.
The machine was a fresh AMD EPYC VM of 32 cores on a shared host, with nothing else on it. The commits took turns, three times each, with the older one first and no warm-up.
`links-resize` sent turbulence, not real fields, so its stalls cannot be compared with those on that page.

A scenario fails unless the stored cells match what was sent: by `tidepool verify`, or in `links-resize` by each rank's own comparison. All five passed in all six runs.

## Figures

Runs are in order. The last column is the new median over the old. It is bold where the medians differ by more than the old commit's range, its largest run less its smallest.

| Scenario | Figure | 68db1369 | 71125c33 | Ratio |
|---|---|---|---|---|
| `burst` | Worst stall in s | 0.392, 0.520, 0.563 | 0.503, 0.576, 0.542 | 1.04 |
| | Mean stall in s | 0.293, 0.342, 0.369 | 0.361, 0.388, 0.361 | 1.06 |
| | Worst lag in s | 0.335, 0.380, 0.387 | 0.365, 0.371, 0.401 | 0.98 |
| | Raw GB per service CPU-s | 2.65, 2.65, 2.86 | 2.47, 2.60, 2.66 | 0.98 |
| | Ranks' and uplinks' CPU-s per GB | 5.55, 6.29, 5.51 | 6.52, 6.03, 5.81 | 1.09 |
| | Largest helper in MB | 125, 121, 127 | 133, 126, 126 | 1.01 |
| `peak` | Raw GB/s | 5.32, 5.44, 4.23 | 5.54, 4.65, 4.66 | 0.88 |
| | Raw GB per service CPU-s | 1.69, 1.86, 1.56 | 1.87, 1.70, 1.72 | 1.02 |
| | Ranks' and uplinks' CPU-s per GB | 1.90, 1.88, 2.58 | 2.01, 2.08, 2.20 | 1.09 |
| | Worst lag in s | 0.495, 0.394, 0.507 | 0.445, 0.444, 0.517 | 0.90 |
| | Largest helper in MB | 154, 174, 162 | 172, 175, 189 | 1.08 |
| `4kb` | Raw GB/s | 0.111, 0.0800, 0.0975 | 0.0821, 0.0770, 0.0810 | 0.83 |
| | Raw GB per service CPU-s | 0.0176, 0.0139, 0.0156 | 0.0134, 0.0124, 0.0143 | 0.86 |
| | Ranks' and uplinks' CPU-s per GB | 51.4, 56.7, 52.2 | 55.6, 65.2, 57.6 | **1.10** |
| | Worst lag in s | 0.130, 0.133, 0.138 | 0.094, 0.111, 0.112 | **0.83** |
| | Largest helper in MB | 39.2, 40.9, 39.0 | 40.5, 38.0, 42.1 | 1.03 |
| `links-resize` | Stall before the resize, in s | 2.05, 2.04, 2.02 | 2.09, 2.16, 2.04 | **1.02** |
| | Stall in the resize, the worst, in s | 2.37, 2.28, 2.47 | 2.29, 2.29, 2.51 | 0.97 |
| | Stall after it, in s | 2.01, 1.94, 2.04 | 1.98, 1.98, 1.98 | 0.99 |
| | Longest from due to visible, in s | 2.51, 2.38, 2.60 | 2.44, 2.41, 2.63 | 0.97 |
| | Slowest sender over the median | 1.06, 1.07, 1.12 | 1.02, 1.03, 1.13 | 0.96 |
| | Wire bytes over stored ones | 1.27, 1.24, 1.27 | 1.26, 1.25, 1.28 | 0.99 |
| `drain` | Drain in s | 0.479, 0.473, 0.530 | 0.451, 0.596, 0.602 | **1.24** |
| | Worst stall in s | 0.475, 0.512, 0.522 | 0.406, 0.529, 0.514 | 1.00 |
| | Mean stall in s | 0.389, 0.400, 0.381 | 0.334, 0.405, 0.395 | 1.02 |
| | Worst lag in s | 0.393, 0.316, 0.368 | 0.346, 0.465, 0.406 | 1.10 |
| | Raw GB per service CPU-s | 2.19, 2.40, 2.40 | 2.31, 2.26, 2.38 | 0.96 |
| | Ranks' and uplinks' CPU-s per GB | 6.52, 6.19, 5.81 | 5.37, 6.54, 5.42 | **0.88** |
| | Largest helper in MB | 176, 169, 168 | 174, 171, 182 | 1.03 |

## What differs by more than the old range

| | Figure | Medians | Difference | Old range |
|---|---|---|---|---|
| Worse | Draining 4 of 8 helpers in a burst | 0.48 to 0.60 s | 0.12 | 0.06 |
| Worse | Ranks' and uplinks' CPU-s per GB in `4kb` | 52.2 to 57.6 | 5.4 | 5.3 |
| Worse | The first burst's stall behind capped links | 2.04 to 2.09 s | 0.05 | 0.03 |
| Better | Worst lag in `4kb` | 0.133 to 0.111 s | 0.022 | 0.008 |
| Better | Ranks' and uplinks' CPU-s per GB in `drain` | 6.19 to 5.42 | 0.77 | 0.71 |

Among 29 figures of three runs each, some will pass this test by chance. The quickest of the six drains was the new commit's, and the third burst behind capped links was no slower.

## What is not settled

- `4kb` has 0.74, 0.96 and 0.83 of the old rate in the three pairs, and 0.76, 0.89 and 0.92 of the GB per service CPU-s. That is within the old range, but it is where one more exchange for each block would show. It was not profiled.
- `peak` has 1.04, 0.85 and 1.10 of the old rate in the three pairs. Its median is 12% lower, but the old commit's own runs differ by 23% of their median, so a loss of that size is neither shown nor ruled out.
- All links were inside one machine, with no added delay. On a real network the extra round trip costs more.
- No helper was killed or paused in these runs.
