# Ill stores, losses at the peak and derived fields, timed

83535703 was timed against 68db1369, on a fresh AMD EPYC VM of 32 cores on a shared host. Runs are in order. No check of stored cells failed.

That commit had [repair share the links](repair-shares-the-links.md), which has since been reverted. Its figures for a loss at the peak are those of that design.

## The main job

`bench/run.py burst peak 4kb links-resize drain links-kill links-pause`, and `codec_bench --repeats 7` on the six real fields. The commits took turns, the older first, with no warm-up and nothing else running.

| Scenario | Figure | 68db1369 | 83535703 |
|---|---|---|---|
| `burst` | Worst stall, s | 0.51, 0.53, 0.54 | 0.62, 0.55, 0.48 |
| | Worst lag, s | 0.34, 0.41, 0.40 | 0.43, 0.40, 0.36 |
| `peak` | Raw GB/s | 6.13, 4.66, 3.62 | 3.95, 4.67, 4.73 |
| | Raw GB per service CPU-s | 2.41, 1.89, 1.54 | 1.34, 1.85, 1.97 |
| `4kb` | Raw GB/s | 0.096, 0.080, 0.095 | 0.067, 0.072, 0.091 |
| `drain` | Drain, s | 0.61, 0.55, 0.55 | 0.73, 0.57, 0.82 |
| | Worst stall, s | 0.55, 0.52, 0.56 | 0.61, 0.63, 0.53 |
| `links-resize` | Worst stall, s | 2.36, 2.18, 2.23 | 2.57, 2.50, 2.27 |
| | Due to visible, s | 2.49, 2.30, 2.35 | 3.02, 2.64, 2.76 |
| `links-kill` | Worst stall, s | 2.25, 2.06, 2.05 | 2.08, 2.14, 2.05 |
| | Due to visible, s | 2.44, 2.27, 2.21 | 2.72, 2.82, 2.55 |
| `links-pause` | Worst stall, s | 2.38, 2.27, 2.37 | 2.40, 2.43, 2.47 |
| | Due to visible, s | 2.77, 4.45, 4.00 | 2.86, 3.26, 3.31 |
| Codec, `fast` | Compress, GB/s | 3.64, 4.32, 4.27 | 3.90, 4.07, 4.29 |
| | Decompress, GB/s | 8.74, 9.72, 9.54 | 9.14, 9.27, 9.85 |
| Codec, `small` | Compress, GB/s | 2.15, 2.42, 2.39 | 2.21, 2.26, 2.41 |
| Codec, `best` | Compress, GB/s | 0.24, 0.27, 0.29 | 0.24, 0.28, 0.28 |

These are worse in every pair, and at the median by more than the old range: `4kb` (0.76 of the rate), the drain (0.17 s), the stall in a resize (0.27 s), and due to visible in a resize or after a kill (0.4 s). None was profiled.
`peak` varies too much to show a change. Building with `-fno-strict-aliasing` has no cost that shows in the codec.

## Derived fields

`bench/run.py derived`, after each run above.

| Figure | Target | Runs |
|---|---|---|
| Raw GB per service CPU-s | 1, **missed** | 0.61, 0.68, 0.68 |
| Times NumPy's | 5, **missed** | 1.06, 1.39, 1.25 |
| Added mean stall beside 2,016 blocks | 10%, **missed** | 27, 45, 27% |
| Largest helper meanwhile, MB | 256 | 238, 242, 239 |

NumPy did 0.49 to 0.58 GB a CPU-second. The [earlier 5 to 7 times](derived-fields.md#figures) came from a busy machine, where it did 0.1. The delay of live consumers was not timed.

## A loss at the peak

This and the next section ran at the same time: twelve pools, each on its own cores, with one disk. Half of the machine's CPU was idle. A script called `peak_faults.time_burst` and `ill_store.phases` unchanged, with ranks and service on the same cores.
Pools of 8 domains had four cores, and the commits took turns on them. Those of 19 had six. Times are in seconds, against a pool that lacks the victim.

| Domains and fault | Stall without it | Added stall | Added due to visible | Exposed |
|---|---|---|---|---|
| 8, killed at 50%, 68db1369 | 9.82, 9.75, 9.70 | 5.73, 4.35, 4.54 | 4.4, 4.8, 1.1 | 13.9, 13.8, 11.5 |
| 8, killed at 50% | 9.86, 9.97, 9.96 | 0.11, 0.23, 0.13 | **5.0, 6.1, 4.1** | **17.8, 19.9, 14.9** |
| 8, paused at 30% | 10.05 | 0.04 | 2.5 | 16.1 |
| 8, cut off at 70% | 9.94 | -0.15 | **3.5** | 14.5 |
| 19, killed at 50% | 14.8, 13.7, 14.2 | **1.5, 2.3, 3.0** | 1.0, 1.3, 1.9 | 10.8, 11.3, 12.6 |
| 19, cut off at 70% | 14.8, 13.7 | **2.8, 3.2** | **6.2, 4.1** | 9.0, 8.5 |

Bold figures miss their targets: 1 s of stall, 3 s until visible, and no longer exposed than with 68db1369. No send ended in doubt, and the new commit's slowest answer took 1.4 s.
The other moments were not run. With 19 domains the links need 9 s, so something else limits that burst, perhaps the six cores. Five of the new commit's eight runs with no fault logged an exposure of 1.1 to 1.4 s.

## An ill store

Each pool had two cores, shards of 13.6 Mbit/s, its own control and two or three phases. 68db1369 has no catalog, so it was not run.

| Phase | Worst stall, s | Due to visible, s | New job's first step, s | Runs too late | Sent over stored |
|---|---|---|---|---|---|
| Nine controls | 0.47 to 0.68 | 10.1 to 17.1 | 1.1 to 4.7 | | 1.08 to 1.15 |
| `slow` | 0.75, 0.63, 0.76 | 21, 39, 27 | 18.6, 3.2, 5.5 | 2 | 1.16 to 1.21 |
| `silent` | 0.63, 0.69, 0.59 | 27, 23, 25 | 2.6, 3.1, 3.2 | 1 | 1.20 to 1.25 |
| `full` | 0.56, 0.57, 0.55 | 28, 20, 26 | 8.6, 3.2, 2.5 | 1 | 1.38 to 1.49 |
| `failing` | 0.62, 0.64, 0.63 | 20, 26, 22 | 3.6, 3.6, 5.7 | 1 | 1.20 to 1.28 |
| `lost` | 0.58, 0.56, 0.59 | 33, 36, 27 | 8.8, 5.5, 7.1 | 3 | 1.25 to 1.34 |
| `replaced` | 0.54, 0.66, 0.39 | 38, 53, 16 | 6.7, 4.3, 3.1 | No target | |
| `catalog` | 0.75, 0.52, 0.48 | 40, 38, 41 after its return | | 3 | 1.15 to 1.17 |
| `overload`, quiet users | 0.91, 1.19, 1.03 | 25, 25, 33 | 17.0, 6.6, 6.2 | 3 | |
| The same, a heavy user's small run | **12.4, 25.4, 9.3** | 31, 33, 30 | | 3 | |

Only the last row misses its target for the stall. Every run misses 1.05 for the bytes sent. `lost` damaged 3, 3 and 2 earlier steps, which `fsck` named.
In each overload one heavy user had no step visible after 36 s, so the shares could not be compared.
