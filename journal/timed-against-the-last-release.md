# This release timed against 68db1369

Repair from the sender, packs that are sent ahead, the wave coding and the new rule for shrinking had been timed mostly on a busy machine. Here they are timed together.
Each section had a fresh AMD EPYC VM of 32 cores on a shared host, with one pool at a time and no warm-up. Where two commits are compared, they took turns, the older first, and the newer one's `bench/` timed both.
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

## Where links limit

927207dd, with the six real fields. Times are in seconds. The machine has no AVX-512.

| Scenario | Figure | 68db1369 | 927207dd |
|---|---|---|---|
| `links-ranks` | Worst stall | 1.41, 1.28, 1.43 | **1.45, 1.37, 1.38** |
| | Due to visible | 1.51, 1.38, 1.55 | 1.47, 1.42, 1.40 |
| | Stored MB a burst | 117, 117, 117 | 110, 117, 110 |
| `links-cores` | Worst stall | 0.95, 0.96, 0.98 | **1.04, 1.06, 1.05** |
| | Due to visible | 0.98, 0.98, 1.00 | 1.06, 1.09, 1.08 |
| | Stored MB a burst | 5.83, 5.83, 5.80 | 5.97, 6.15, 6.09 |
| `links-resize` | Worst stall | 1.43, 1.42, 1.45 | 1.35, **1.48**, 1.31 |
| | Due to visible | 1.50, 1.47, 1.53 | 1.41, 1.55, 1.37 |
| `visible-s3` | Median due to visible | 2.78, 2.85, 2.78 | **2.97, 3.14, 3.30** |
| | Median stall | 1.21, 1.18, 1.22 | 1.22, 1.17, 1.17 |
| `visible-folder` | Median due to visible | 3.33, 3.16, 3.35 | **3.21, 3.09, 3.10** |
| | Median stall | 1.17, 1.20, 1.18 | 1.20, 1.21, 1.18 |

Both builds wrote 8 packs a step. With real fields the `visible` burst lasts 1.2 s, against 2.6 s with turbulence, so a helper's share is probably under the 5 MiB that S3 needs for [a first section](writing-during-the-burst.md).
That would explain why nothing is gained on S3, but not the loss. The `visible` scenarios were not timed with turbulence.

## Why `all-day` falls behind

The scenario's consumers read one step at a time, though one shard's link needs several periods for a step. They now read 16 at once, and count expired steps instead of failing. Publishing still fell behind.
Each row is one run of the first tenth, which is 43 s and 720 steps. The links' figures are shares of the shards' capacity, headers included.

| Faults | Consumers read | Due to visible, 99th percentile | Unpublished steps | Links in | Links out |
|---|---|---|---|---|---|
| No | No | 1.2 s | 9 | 0.83 | 0.14 |
| Yes | No | 3.7 s | 3 | 0.84 | 0.12 |
| No | Yes | 8.8 s | 43 | 0.84 | 0.89 |
| Yes | Yes | 18.6 s | 89 | 0.85 | 0.77 |

The scenario fills the links but does not overload them. Inwards it needs 0.85. Outwards it would need about 0.93 if all were read in time: 0.79 for the consumers, and 0.14 for acknowledgements and the helpers' own requests.
Full links make a shard's answers slow. A typical slow step logged `queue 2377 ms, packs 409 ms, indexes 490 ms, manifest 312 ms`, against `queue 1 ms` and `manifest 14 ms` with no reads, although the catalog's link is not capped.

So the fault seems to be the product's: publishing does not keep its pace when shards answer slowly. The first guess was one serial request. A step that has waited for 0.5 s lists its shards again
(`ManifestWriter::check_shards`), while it holds its run's turn to be dated. A run that is behind thus publishes at most one step for each round trip to a shard.
But that is not the whole cause. With that listing taken out, one run of the last row still had 11.0 s and 53 unpublished steps, against 18.6 and 12.4 s, and 89 and 90 steps. The other limits were not found.

One whole run of 0d287eed, which was stopped after its last tenth, so its backlog was never read:

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Stall, 99th percentile, ms | 36 | 41 | 46 | 40 | 37 | 43 | 35 | 34 | 46 | 44 |
| Due to visible, the same, s | 12 | 39 | 68 | 90 | 128 | 160 | 199 | 223 | 269 | 304 |
| Unpublished steps | 90 | 260 | 502 | 809 | 1,072 | 1,290 | 1,624 | 1,931 | 2,310 | 2,618 |
| A helper's memory, MB | 43 | 58 | 68 | 74 | 77 | 79 | 82 | 84 | 85 | **86** |
| Its threads | 56 | 91 | 94 | 90 | 89 | 93 | 97 | 99 | 98 | 97 |
| Thousands of files | 2.0 | 5.5 | 8.9 | 12.3 | 15.9 | 19.4 | 22.8 | 26.5 | 30.0 | **33.4** |
| Links in | 0.84 | 0.86 | 0.88 | 0.87 | 0.88 | 0.85 | 0.89 | 0.88 | 0.88 | 0.87 |
| Links out | 0.79 | 0.78 | 0.77 | 0.78 | 0.73 | 0.85 | 0.85 | 0.80 | 0.76 | 0.72 |
| Of that, steps that consumers read | 0.58 | 0.41 | 0.36 | 0.28 | 0.29 | 0.37 | 0.30 | 0.31 | 0.23 | 0.28 |

Two more things are unexplained. What leaves the shards and is no finished read grows from 0.2 of their links to 0.5, so a backlog may feed itself.
And the files grow by about 3,500 in every tenth, though 4,582 steps were published and all but 600 of them should have expired. Expiry may have fallen behind too.
[Counting the requests](catching-up-on-busy-shards.md) later explained both.

## Looking for what slowed `burst` and `drain`

Three changes were each taken out of 0d287eed. The four builds took turns, always in this order. Times are in seconds.

| Build | `burst`, worst stall | `drain`, worst stall | Drain |
|---|---|---|---|
| Unchanged | 0.51, 0.59, 0.69 | 0.76, 0.78, 0.84 | 0.58, 0.79, 0.94 |
| No writes and no sections during a burst | 0.49, 0.52, 0.64 | 0.59, 0.61, 0.65 | 0.59, 0.66, 0.76 |
| Uplinks keep no stripes | 0.43, 0.55, 0.72 | 0.60, 0.65, 0.59 | 0.64, 0.50, 0.69 |
| The journal's sync on a thread of its own, as before 341badcd | 0.55, 0.46, 0.55 | 0.60, 0.64, 0.72 | 0.70, 0.64, 0.82 |

This names no cause. In `burst` the ranges overlap. In `drain` three unrelated changes each gain about 0.17 s, which suggests that running first costs that much. None reaches the 0.43 to 0.53 s that 68db1369 had on another VM.
The new rule for shrinking was not tried. It is the next suspect, since ranks spend a fifth less CPU in these bursts, and files are a sixth larger. It [proved to be the cause](why-bursts-got-slower.md).

## Upgrades, derived fields and the wave coding

11983f0c. The machine has no AVX-512.

| Scenario | Figure | Runs |
|---|---|---|
| `rolling-upgrade` | Worst stall, s | 0.242, 0.200, 0.225 |
| | The same with no upgrade | 0.219, 0.219, 0.226 |
| `q-criterion` | Raw GB per service CPU-s | **0.69, 0.65, 0.70** |
| | NumPy's | 0.55, 0.52, 0.47 |
| | Time to derive, s | 1.59, 1.70, 1.59 |
| `q-beside-a-burst` | Mean stall, s | **0.54, 0.57, 0.63** |
| | The same with nothing derived | 0.37, 0.37, 0.49 |
| | Time to derive, s | 6.5, 6.6, 6.8 |
| | Largest helper, MB | 245, 240, 231 |
| `consumers` | Due to read, median, s | 0.34, 0.40, 0.42 |
| | 99th percentile | 0.52, 0.71, 0.74 |
| | Longest | 0.77, 0.96, 0.95 |
| `codec_bench --repeats 7` | `wave` over the lattice, encoding | 2.33, 2.34, 2.34, 2.34, 2.43, 2.27 |
| | Shrinking | **1.79, 1.79, 1.78, 1.81, 1.86, 1.68** |
| | Decoding | **2.18, 2.10, 2.10, 2.12, 2.28, 2.13** |

On the six real fields `wave` has a ratio of 38.86, and the lattice 40.27.

## An ill store

98c8dd5a, with turbulence and shards of 13.6 Mbit/s. Each phase ran once, so [the manual's table](../docs/performance.md#an-ill-store) has every run.
`slow`, `full`, `failing` and `lost` kept their limits for due to visible, which [an earlier build on two cores](ill-stores-losses-and-derived-fields-timed.md#an-ill-store) often missed. One run does not show that they always do.
The two controls sent 1.09 and 1.04 times what they stored, so `sent` cannot tell whether `slow` and `failing` add anything. It also counts a fault's first 10 s, which the target leaves out.

## The final build on a crowded host

a7c79e7c. This VM's cores waited for the host's for 160 to 230 s in each round of about 105 s. Both builds were slower than above, so the manual keeps the earlier figures.
The `links` and `visible` scenarios sent the six real fields. Times are in seconds.

| Scenario | Figure | 68db1369 | a7c79e7c |
|---|---|---|---|
| `peak` | Raw GB/s | 3.59, 3.91, 3.71 | 4.79, 2.83, 4.55 |
| | Raw GB per service CPU-s | 1.20, 1.52, 1.44 | **1.99, 1.62**, 2.04 |
| | Ranks' and uplinks' CPU-s for a GB | 2.87, 2.55, 2.72 | 1.54, 1.58, 1.47 |
| | Worst lag | 0.68, 0.61, 0.69 | 0.44, **1.66**, 0.60 |
| `burst` | Worst stall | 0.78, 0.59, 0.78 | 0.74, 0.95, 0.66 |
| | Mean stall | 0.55, 0.42, 0.54 | 0.54, 0.61, 0.48 |
| `drain` | Drain | 0.52, 0.92, 1.06 | 0.78, 1.28, 1.14 |
| | Worst stall | 0.50, 0.72, 1.07 | 0.67, 0.78, 1.05 |
| `links-resize` | Worst stall | 1.42, 1.52, 1.54 | **1.58**, 1.52, 1.34 |
| | Due to visible | 1.54, 1.61, 1.64 | 1.62, 1.57, 1.41 |
| `links-kill` | Worst stall | 1.48, 1.39, 1.40 | 1.46, 1.36, 1.39 |
| | Due to visible | 1.60, 1.56, 1.51 | 1.51, 1.40, 1.66 |
| `visible-s3` | Median due to visible | 3.52, 2.90, 3.27 | **3.36, 3.08, 2.96** |
| | Median stall | 1.27, 1.27, 1.27 | 1.53, 1.55, 1.27 |

A burst with a resize or a kill stalls as long as it did in 68db1369, within the noise. The drain takes longer in every pair, and less CPU is spent in every pair of `peak`.
The second round of `peak` and `burst`, and the longer stall in two rounds of `visible-s3`, may come from the host. They were not timed again, so that is not known.

## A whole day

One run of `all-day` with a7c79e7c, on that VM. It was stopped after its last tenth. No step had expired unread.

| Tenth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Stall, 99th percentile, ms | 57 | 87 | 95 | 93 | 90 | 77 | 82 | 70 | 69 | 81 |
| Due to visible, the same, s | 6 | 22 | 41 | 61 | 71 | 61 | 82 | 92 | 110 | 126 |
| Unpublished steps | 49 | 177 | 289 | 376 | 464 | 564 | 628 | 768 | 852 | 869 |
| A helper's memory, MB | 46 | 63 | 71 | 74 | 77 | 79 | 82 | 83 | 84 | **85** |
| Its threads | 63 | 102 | 105 | 106 | 103 | 111 | 107 | 105 | 111 | 108 |
| Thousands of files | 2.0 | 4.8 | 6.9 | 8.7 | 10.5 | 12.6 | 15.1 | 17.2 | 19.2 | **21.4** |
| Links out | 0.80 | 0.78 | 0.83 | 0.85 | 0.80 | 0.74 | 0.77 | 0.80 | 0.78 | 0.81 |

With [the changes to publishing](catching-up-on-busy-shards.md) the backlog is a third of 0d287eed's, and it still grows. The stall is twice that run's, but the two had different VMs and did not take turns.
