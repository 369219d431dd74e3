# What the fixes for lost data and wrong answers cost

`bench/run.py peak burst drain analyses` ran three times on each version in turn, on a 32-core AMD EPYC VM that ran nothing else. The runs are in order.

| Figure | 598ee29 | 93e4d45 |
|---|---|---|
| Peak, raw GB/s | 6.59, 5.76, 4.60 | 6.14, 4.62, 4.81 |
| Peak, raw GB per service CPU-s | 2.32, 2.32, 2.11 | 2.31, 2.18, 2.23 |
| Worst stall in a burst, s | 0.39, 0.55, 0.58 | 0.47, 0.50, 0.51 |
| Draining half the pool, s | 0.33, 0.49, 0.39 | 0.39, 0.55, 0.45 |
| With analyses, raw GB per service CPU-s | 0.57, 0.50, 0.52 | 0.52, 0.47, 0.49 |
| With analyses, worst lag, s | 0.40, 0.40, 0.44 | 0.39, 0.48, 0.43 |

The machine slowed from run to run, by more than the versions differ. In each pair, the drain took 0.06 s longer and analyses did 4 to 8% less for their CPU. The median peak is 16% lower,
but within the old version's range, so three runs do not settle it.

The later fixes were timed in the same way. They include repair on suspicion, the probe of each disk, pulses, and a look at the store before a vote.

| Figure | 188a6f5 | 549a1f8 |
|---|---|---|
| Peak, raw GB/s | 6.83, 6.00, 5.66 | 5.65, 5.60, 5.39 |
| Peak, raw GB per service CPU-s | 2.44, 2.41, 2.38 | 2.29, 2.13, 2.41 |
| Peak, worst lag, s | 0.31, 0.33, 0.32 | 0.67, 0.35, 0.99 |
| Worst stall in a burst, s | 0.42, 0.52, 0.55 | 0.43, 0.51, 0.48 |
| Draining half the pool, s | 0.30, 0.41, 0.54 | 0.37, 0.44, 0.47 |
| With analyses, raw GB per service CPU-s | 0.54, 0.56, 0.53 | 0.57, 0.50, 0.55 |

The peak was lower in each pair, by 7% in the median, and its lag longer. The rest is within the scatter.

Not timed: opening a run, which has more calls to the store and to etcd; a crowd of small blocks, whose commits now ask the holders; `down` with many open steps; and exports, which now sync.

The fixes after those were timed likewise. They include the reserve in the store, the probe of the votes' disk, a look at each journal file as it is synced, and signals that are held back in a put.

| Figure | 549a1f8 | 838f1da |
|---|---|---|
| Peak, raw GB/s | 6.22, 5.75, 5.11 | 6.20, 4.85, 5.32 |
| Peak, raw GB per service CPU-s | 2.23, 2.32, 2.20 | 2.33, 2.11, 2.31 |
| Peak, worst lag, s | 0.34, 0.69, 1.21 | 0.49, 0.94, 0.63 |
| Worst stall in a burst, s | 0.39, 0.52, 0.55 | 0.48, 0.67, 0.62 |
| Draining half the pool, s | 0.28, 0.49, 0.48 | 0.32, 0.58, 0.56 |
| With analyses, raw GB per service CPU-s | 0.54, 0.50, 0.53 | 0.54, 0.47, 0.42 |

Stalls and drains were longer in each pair, by 0.04 to 0.15 s. In the last two runs of 838f1da the VM waited over 20 s for its host's cores, against at most 4 s in the others, so only the first pair is a fair one.

## From 838f1da to fd94028

Three alternating runs of `bench/run.py peak burst`. Later commits are not timed.

| | 838f1da | fd94028 |
|---|---|---|
| Peak, raw GB/s | 6.33, 6.00, 5.83 | 6.34, 5.87, 5.99 |
| Peak, raw GB per service CPU-s | 2.19, 2.28, 2.34 | 2.08, 2.14, 2.52 |
| Peak, worst lag, s | 0.30, 0.36, 0.57 | 0.60, 0.83, 1.40 |
| Worst stall in a burst, s | 0.41, 0.47, 0.53 | 0.50, 0.60, 0.45 |

The worst lag at peak was about twice as long in each pair.
