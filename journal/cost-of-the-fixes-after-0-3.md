# What the fixes after release 0.3.0 cost

The fixes add checks and syncs to the main path, so it was timed against 78f7a6a9. Each series ran on a fresh VM of 32 cores with nothing else on it.
The two commits took turns, three times each, with the older one first.

## The benchmarks, at e35137bc

| Scenario | Figure | 78f7a6a9 | With the fixes |
|---|---|---|---|
| `peak` | Raw GB/s | 6.95, 5.40, 4.49 | 5.34, 5.00, 4.39 |
| | Raw GB per service CPU-s | 2.79, 2.11, 1.95 | 1.70, 1.78, 1.76 |
| | Ranks' and uplinks' CPU-s per GB | 1.53, 1.67, 1.94 | 1.95, 2.16, 2.40 |
| `helper` | Raw GB/s | 3.95, 3.81, 3.56 | 3.76, 3.70, 3.36 |
| | Raw GB per service CPU-s | 0.77, 0.84, 0.82 | 0.79, 0.77, 0.75 |
| `overload` | Raw GB/s | 5.45, 5.11, 4.53 | 5.13, 4.41, 4.35 |
| | Raw GB per service CPU-s | 2.68, 2.94, 2.78 | 2.46, 2.52, 2.47 |
| | Worst lag in s | 1.11, 1.98, 1.95 | 1.36, 1.84, 1.91 |
| `burst` | Worst stall in s | 0.47, 0.56, 0.54 | 0.47, 0.49, 0.48 |
| | Raw GB per service CPU-s | 2.74, 2.73, 2.78 | 2.73, 2.85, 2.92 |
| `drain` | Drain in s | 0.52, 0.59, 0.68 | 0.46, 0.47, 0.55 |
| | Worst stall in s | 0.51, 0.71, 0.84 | 0.54, 0.53, 0.52 |
| `links-generator` | Worst stall in s | 1.81, 1.81, 1.80 | 1.80, 1.83, 1.81 |

Rates fell from each run to the next, whichever commit it was, and the older one had the fresh disk. So the loss of rate cannot be told from that drift.
The CPU can: under a load without pause the service takes a tenth to a fifth more, and in `peak` the ranks' machine a quarter more. Neither was profiled,
so it is not known which fix costs it. Bursts cost nothing more.

## The main job and the crowd, at 06a61485

| Load | Figure | 78f7a6a9 | With the fixes |
|---|---|---|---|
| `./run demo` | Runs that kept every promise | 3 | 3 |
| | Worst stall with a fault, in s | 0.20, 0.20, 0.21 | 0.20, 0.21, 0.20 |
| | Raw GB per service CPU-s | 1.24, 1.14, 1.05 | 1.08, 1.12, 1.05 |
| | Median publish lag in s | 0.071, 0.071, 0.081 | 0.070, 0.076, 0.084 |
| 3,240 ranks on ten cores | Sends in doubt | 1,191, 81, 1 | None |
| | Slowest answer in s | 2.18, 1.91, 1.90 | 1.20, 1.19, 1.21 |
| | Worst stall in s | 3.97, 3.45, 5.94 | 2.50, 2.76, 2.39 |

An earlier series, at 0f26ef16, gave the same picture.
