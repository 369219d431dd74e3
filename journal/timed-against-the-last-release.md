# This release timed against 68db1369

Repair from the sender, packs that are sent ahead, the wave coding and the new rule for shrinking had been timed mostly on a busy machine. Here they are timed together.
Each section had a fresh AMD EPYC VM of 32 cores on a shared host, with one pool at a time and no warm-up. The commits took turns, the older first, and the newer one's `bench/` timed both.
Runs are in order, and bold figures miss their targets. No check of stored cells failed.

## A loss at the peak

d06f947f, on 8 domains. A script called `peak_faults.time_burst`, with 5 s instead of 10 for the senders to start. Times are in seconds.

| Seven domains, no fault | 68db1369 | d06f947f | Ratio |
|---|---|---|---|
| Stall | 9.80, 9.91, 9.56 | 10.47, 10.66, 10.50 | **1.07, 1.08, 1.10** |
| Due to visible | 18.2, 18.8, 19.0 | 11.7, 12.1, 13.6 | 0.64, 0.64, 0.72 |

| Fault in eight | Added stall | Added due to visible | Exposed | Slowest answer |
|---|---|---|---|---|
| 68db1369, killed at 50% | 4.95, 4.04, 4.60 | 3.3, 1.0, 2.5 | 13.4, 11.2, 13.0 | 1.56 |
| Killed at 10% | 0.07, -0.39, -0.11 | 0.2, -0.3, -1.9 | Under 1 | 1.35 |
| Killed at 50% | 0.74, 0.24, 0.46 | 2.4, 1.8, -0.5 | 1.9, 1.9, 3.0 | 1.20 |
| Killed at 90% | -0.05, -0.06, 0.24 | **3.7**, 2.1, 1.6 | 5.2, 1.8, 5.5 | 1.17 |
| Paused at 10% | 0.00, 0.08, 0.03 | 2.5, 0.1, -1.6 | 1.0, under 1, under 1 | 1.38 |
| Paused at 50% | 0.63, -0.24, 0.17 | 0.4, -0.3, -2.3 | 1.9, 1.3, 1.5 | 1.10 |
| Paused at 90% | -0.83, -1.42, -1.24 | **5.4, 8.5, 6.2** | 2.0, 2.3, 3.8 | 1.18 |

No send ended in doubt. With no fault, the step is visible 6 s sooner and the stall is 0.7 s longer. The likeliest cause of both is that packs are now written during the burst, but that was not switched off to check.
Of the added stall's gain, those 0.7 s come from the slower baseline: with a kill at 50%, the whole stall fell from 14.0 to 14.8 s to 10.9 to 11.2 s.

## Where links do not limit

The sources of cc42e1b6.

| Scenario | Figure | 68db1369 | cc42e1b6 |
|---|---|---|---|
| `cost-8mb` | Ranks' CPU-s for a GB | 1.35, 1.35, 1.91 | 0.63, 0.58, 0.69 |
| | The uplink's | 0.15, 0.15, 0.17 | 0.13, 0.12, 0.13 |
| | Helpers' and etcd's | 0.31, 0.33, 0.36 | **0.27, 0.26, 0.26** |
| | Raw GB/s | 6.45, 5.83, 4.98 | 6.64, 6.60, 6.02 |
| `cost-256kb` | All µs for a block | 994, 1,050, 1,110 | **1,070, 1,010, 989** |
| `cost-4kb` | The same | 447, 450, 431 | **456, 422, 417** |
| `cost-one-core` | Raw GB/s | 4.62, 3.95, 3.78 | **5.02, 4.50, 4.72** |
| `peak` | Raw GB/s | 5.71, 5.32, 5.03 | 5.44, 5.80, 5.78 |
| | Raw GB per service CPU-s | 1.94, 1.89, 1.84 | 2.19, 2.31, 2.87 |
| | Ranks' and uplinks' CPU-s for a GB | 1.93, 2.00, 2.00 | 1.52, 1.47, 1.37 |
| `burst` | Worst stall, s | 0.43, 0.36, 0.47 | 0.52, 0.49, 0.62 |
| | Mean stall, s | 0.30, 0.29, 0.32 | 0.37, 0.40, 0.38 |
| | Worst lag, s | 0.30, 0.39, 0.37 | 0.45, 0.49, 0.41 |
| `drain` | Drain, s | 0.44, 0.46, 0.51 | 0.65, 0.87, 0.99 |
| | Worst stall, s | 0.43, 0.53, 0.49 | 0.64, 0.85, 0.98 |
| | Largest helper, MB | 168, 175, 174 | 178, 177, 181 |
| `4kb` | Raw GB/s | 0.102, 0.092, 0.106 | 0.080, 0.073, 0.096 |
| `helper` | Raw GB/s | 3.91, 3.61, 3.67 | **3.59, 3.62, 3.36** |
| `sst` | Raw GB/s | | 0.75, 0.78, 0.75 |

`burst`, `drain` and `4kb` are worse in every pair: 1.3 times the stall in a burst, 1.6 times the stall in a drain, and 0.8 of the rate of small blocks. None was profiled.
