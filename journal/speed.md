# Where the main job's time goes

The first working version (5c8f0b4, the baseline) already ran at about 6 times SST with ZFP. The aim was 10. This work did not raise
peak throughput; it fixed overload. Current figures and the method are in `docs/performance.md`.

## Baseline against cb0f6fa

Timed alternately, three times each, with the newer benchmark script on each program. The host was contended during the
baseline's third run (its virtual CPUs waited 136 s, against 4 to 18 s in the others), so that run flatters the change.

| | 5c8f0b4 | cb0f6fa |
|---|---|---|
| `peak`, GB/s | 5.59, 4.40, 3.41 | 4.97, 5.08, 4.85 |
| `peak`, GB per CPU-s | 0.89, 0.94, 0.77 | 0.91, 0.98, 0.94 |
| `peak`, helper MB | 152, 161, 160 | 179, 175, 166 |
| `burst`, worst stall in s | 0.73, 0.83, 1.32 | 0.77, 0.80, 0.80 |
| `overload`, GB/s | 4.35, 4.24, 2.98 | 5.30, 4.45, 4.74 |
| `overload`, worst lag in s | 2.78, 3.23, 1.82 | 0.49, 0.48, 0.46 |
| `overload`, helper MB | 297, 244, 243 | 199, 200, 184 |

The fastest single `peak` run was the baseline's, and memory at peak rose by about 15 MB, 8 of them for the packs' buffers.

## Baseline against b99b1fb

Timed the same way, on an idle 32-core VM whose virtual CPUs waited 2 to 13 s in a run. Every run was verified and passed.
ADIOS2 and the TCP limit were not run again.

| | 5c8f0b4 | b99b1fb |
|---|---|---|
| `disk`, GB/s written, just before `peak` | 5.74, 3.63, 3.72 | 3.46, 3.56, 3.59 |
| `peak`, GB/s | 6.52, 5.18, 5.29 | **4.81, 4.32, 4.99** |
| `peak`, GB per CPU-s | 1.00, 1.01, 0.95 | 1.01, 0.94, 1.00 |
| `peak`, worst lag in s | 0.27, 0.29, 0.26 | 0.28, 0.34, 0.27 |
| `peak`, helper MB | 137, 127, 136 | **170, 169, 165** |
| `short`, helper MB | 102, 97, 99 | 97, 105, 103 |
| `burst`, mean stall in s | 0.60, 0.73, 0.69 | 0.59, 0.59, 0.66 |
| `burst`, worst stall in s | 0.82, 0.90, 0.86 | **0.92, 0.91, 1.04** |
| `overload`, GB/s | 4.35, 3.27, 3.85 | 4.78, 5.14, 4.97 |
| `overload`, worst lag in s | 1.98, 3.82, 2.34 | 0.29, 0.23, 0.25 |
| `overload`, helper MB | 264, 269, 245 | 187, 179, 184 |
| `neighbour`, added stall in ms | 195, 140, 148 | 129, 153, 136 |
| `4kb`, MB/s | 71, 69, 69 | 68, 69, 76 |
| `4kb`, MB per CPU-s | 11.3, 10.3, 10.7 | 10.8, 10.7, 11.9 |
| `256kb`, GB/s | 3.05, 2.69, 2.61 | 2.72, 2.27, 2.48 |
| `64mb`, GB/s | 5.18, 4.79, 4.17 | 4.36, 4.03, 4.30 |
| `float64`, GB/s | 8.55, 7.37, 7.57 | 7.41, 6.72, 8.07 |
| `thin`, GB/s | 4.06, 4.08, 3.79 | 3.85, 3.72, 4.04 |
| `fill`, GB/s | 3.39, 3.23, 2.87 | 2.99, 2.94, 3.36 |
| `noise`, GB/s | 0.63, 0.59, 0.59 | 0.63, 0.63, 0.81 |
| `noise`, helper MB | 233, 288, 235 | 196, 219, 188 |
| `small`, GB/s | 5.57, 5.25, 5.50 | 5.63, 5.13, 5.40 |
| `rank`, GB/s | 6.16, 4.97, 4.81 | 5.16, 4.17, 5.42 |
| `capped-helper`, mean stall in s | 1.61, 1.61, 1.49 | 1.34, 1.44, 1.43 |
| `capped-auto`, mean stall in s | 0.65, 0.66, 0.65 | 0.54, 0.54, 0.56 |
| `capped-rank`, mean stall in s | 0.41, 0.42, 0.45 | 0.41, 0.41, 0.43 |
| `analyses`, GB per CPU-s | 0.30, 0.30, 0.28 | **0.22, 0.19, 0.21** |
| `analyses`, worst lag in s | 0.46, 0.57, 0.52 | **0.79, 0.81, 0.78** |
| `wide`, GB per CPU-s | 0.49, 0.48, 0.50 | **0.48, 0.47, 0.44** |
| `wide`, worst lag in s | 3.18, 3.07, 3.22 | **3.37, 3.62, 3.80** |

Bold marks a row in which every run is worse than every run of the baseline. The median of `peak` is 9% lower at the same cost in CPU.
The baseline's first run met a much faster disk, but it won the other two pairs as well. `analyses` does 30% less for each CPU-second;
cb0f6fa still gave 0.29, so a later change costs that. The next two sections follow both up.

## The 9% at peak did not come back

I suspected the changes to admission and the event loop. But eight more runs each, two at a time and alternately, found no gap to bisect:

| `peak`, GB/s | Round 1 | Round 2 | Round 3 | Round 4 | Median |
|---|---|---|---|---|---|
| 5c8f0b4 | 6.13, 4.82 | 5.10, 5.11 | 4.56, 4.49 | 4.61, 4.17 | 4.72 |
| b5a0332 | 5.25, 5.16 | 5.39, 4.80 | 4.72, 4.24 | 4.72, 4.52 | 4.76 |

Both wrote 13.0 GB to the disk in a run. Both slow down as a fresh VM is used, and so does the disk alone (5.9, 4.6, then about 3.6 GB/s).
That favours whichever goes first, which had been the baseline. b99b1fb itself was not run again, so a real loss that was later undone is not ruled out.

## Correct means cost the analyses 27%

a14b2e2 gave each pixel a sum relative to its own terms, because one value of 1e35 had rounded every other mean to zero. Four runs each of `analyses`:

| | GB per CPU-s | Worst lag, s |
|---|---|---|
| b5a0332 | 0.215, 0.212, 0.215, 0.212 | 0.76 to 0.83 |
| With the grid of means from before a14b2e2 | 0.300, 0.293, 0.284, 0.277 | 0.47 to 0.50 |
| With `BinnedSum` inline, and a short path for sums of one size | 0.206, 0.209, 0.217, 0.207 | 0.71 to 0.91 |

So that commit is the whole cost, and it stays. I guessed that the arithmetic was slow, and the third row says no. A pixel grew from 16 bytes to 40, and
zstd on the partial results is now a third of the analysis threads' CPU. On a busy machine, level -5 and reserving the tiles gained under a tenth, and the
largest helper grew from 116 to about 150 MB. A denser partial result might win more. It was not built: helpers of two versions could not merge each other's.

## Baseline against f83df11

Timed alternately, with the newer program first this time and after one untimed `peak`. ADIOS2 ran on the same VM. Every run was verified and passed.
The virtual CPUs waited 1 to 5 s in a run.

| | 5c8f0b4 | f83df11 |
|---|---|---|
| `disk`, GB/s written, just before `peak` | 3.86, 3.66, 3.55, 3.37 | 4.96, 3.61, 3.43, 3.19 |
| `peak`, GB/s | 4.87, 4.63, 3.94, 4.35 | 4.84, 3.77, 4.44, 4.34 |
| `peak`, GB per CPU-s | 0.89, 0.88, 0.93, 0.84 | 0.92, 0.84, 0.85, 0.81 |
| `peak`, worst lag in s | 0.34, 0.34, 0.72, 0.32 | 0.31, 0.60, 0.34, 0.33 |
| `peak`, helper MB | 131, 164, 162, 157 | 164, 168, 168, 169 |
| `short`, GB/s | 4.00, 3.87, 3.74, 4.08 | 3.64, 3.51, 4.39, 3.94 |
| `burst`, mean stall in s | 0.76, 0.70, 0.72, 0.70 | 0.62, 0.68, 0.65, 0.67 |
| `burst`, worst stall in s | 1.01, 0.88, 0.94, 0.85 | 0.84, 1.10, 1.00, 1.04 |
| `drain`, s | 1.04, 1.06, 0.99, 0.99 | 0.62, 0.88, 0.95, 0.86 |
| `drain`, worst stall in s | 0.95, 0.93, 0.99, 1.03 | 0.86, 1.00, 1.13, 1.00 |
| `overload`, GB/s | 3.79, 3.56, 3.52, 3.84 | 4.83, 4.64, 4.95, 4.65 |
| `overload`, worst lag in s | 3.15, 2.98, 2.58, 2.13 | 0.35, 0.41, 0.33, 0.28 |
| `overload`, helper MB | 234, 264, 243, 245 | 183, 183, 189, 175 |
| `neighbour`, added stall in ms | 177, 157, 164, 169 | 97, 217, 171, 128 |
| `analyses`, GB per CPU-s | 0.28, 0.30, 0.29, 0.27 | **0.22, 0.21, 0.20, 0.20** |
| `analyses`, worst lag in s | 0.60, 0.59, 0.60, 0.52 | **0.76, 0.79, 0.76, 0.84** |

Both programs were slower on this VM than on the earlier ones, and SST was not, so the multiple fell from 6.2 to under the target of 6.

The other scenarios ran on another VM, at 7719c9f. Its virtual CPUs waited 13, 17 and 3 s in that program's runs, and 1, 5 and 4 s in the baseline's.

| | 5c8f0b4 | 7719c9f |
|---|---|---|
| `4kb`, MB/s | 70, 65, 61 | 67, 71, 60 |
| `256kb`, GB/s | 2.63, 2.44, 2.61 | 2.44, 2.58, 2.40 |
| `64mb`, GB/s | 4.91, 4.01, 4.20 | 4.68, 3.92, 4.16 |
| `float64`, GB/s | 7.60, 6.67, 7.33 | 7.40, 7.03, 7.42 |
| `thin`, GB/s | 4.07, 3.62, 4.08 | 3.41, 3.93, 3.92 |
| `fill`, GB/s | 3.14, 2.93, 2.88 | 3.23, 3.05, 3.09 |
| `noise`, GB/s | 0.66, 0.57, 0.62 | 0.77, 0.74, 0.75 |
| `noise`, helper MB | 256, 285, 249 | 204, 210, 191 |
| `small`, GB/s | 5.86, 4.58, 5.10 | 5.58, 4.46, 4.63 |
| `rank`, GB/s | 5.24, 4.90, 4.74 | 5.01, 4.60, 4.33 |
| `rank`, GB per CPU-s | 2.13, 1.95, 2.08 | **1.90, 1.88, 1.85** |
| `capped-helper`, mean stall in s | 1.63, 1.58, 1.67 | 1.45, 1.40, 1.40 |
| `capped-auto`, mean stall in s | 0.64, 0.67, 0.66 | 0.53, 0.52, 0.52 |
| `capped-rank`, mean stall in s | 0.43, 0.44, 0.42 | 0.38, 0.39, 0.41 |
| `wide`, GB per CPU-s | 0.49, 0.46, 0.50 | **0.44, 0.44, 0.43** |
| `wide`, worst lag in s | 2.96, 3.08, 3.11 | **4.09, 4.12, 3.78** |
| `wide` alone on a quiet VM, worst lag in s | 2.72, 3.07, 3.07 | **3.63, 3.13, 3.20** |

With the old grid of means the last row was 2.77, 3.22 and 3.24, which does not show whether a14b2e2 is the cause there too. The cost of `rank` was not looked into.

## Baseline against 447ac2b

Timed as the last time, three times each. Every run was verified and passed. The virtual CPUs waited 20 to 22 s in the newer program's runs,
ADIOS2 included, and 1 to 8 s in the baseline's.

| | 5c8f0b4 | 447ac2b |
|---|---|---|
| `disk`, GB/s written, just before `peak` | 3.75, 3.54, 3.65 | 5.61, 3.12, 3.23 |
| `peak`, GB/s | 5.05, 4.05, 4.53 | 6.13, 4.57, 4.49 |
| `peak`, GB per CPU-s | 0.93, 0.95, 0.91 | 0.93, 0.97, 0.93 |
| `peak`, worst lag in s | 0.32, 0.77, 0.36 | 0.24, 0.27, 0.31 |
| `short`, GB/s | 3.77, 3.75, 3.84 | 4.47, 3.50, 3.95 |
| `burst`, mean stall in s | 0.63, 0.77, 0.76 | 0.65, 0.68, 0.59 |
| `burst`, worst stall in s | 0.89, 1.04, 1.18 | 1.33, 1.00, 0.85 |
| `drain`, s | 1.06, 1.03, 1.06 | 0.58, 0.95, 0.86 |
| `overload`, GB/s | 4.19, 3.93, 3.76 | 4.81, 4.37, 4.98 |
| `overload`, worst stall in s | 5.97, 6.34, 7.20 | 6.59, 7.35, 6.35 |
| `overload`, worst lag in s | 2.64, 2.40, 1.97 | 0.33, 0.31, 0.29 |
| `overload`, helper MB | 257, 274, 268 | 171, 168, 174 |
| `neighbour`, added stall in ms | 147, 145, 190 | 106, 122, 133 |
| `analyses`, GB per CPU-s | 0.32, 0.30, 0.28 | **0.22, 0.18, 0.22** |
| `analyses`, worst lag in s | 0.55, 0.52, 0.58 | **0.75, 1.09, 0.90** |

`peak` has not moved: its fast first run met a fast disk. Four earlier pairs, at f945956, kept of `peak` only its multiples of SST: 7.9, 6.6, 6.0 and 6.2.
They gave 3.50, 3.51, 4.59 and 4.19 GB/s in `overload`, with stalls of up to 9.3 s: a few blocks came seconds after the rest. The rules for putting a step off and for
backing off changed between the two commits, and the runs do not show which was the cause.

Did the rules for crowds cost the main job anything? 3bd3f50 has none of the latest ones. Each row of pairs ran alternately on one VM, and every run was verified:

| | First in each pair | 3bd3f50 | b249002 |
|---|---|---|---|
| `peak`, GB/s | 3bd3f50 | 5.06, 4.89, 4.41, 5.01 | 4.78, 4.54, 4.68, 4.32 |
| | b249002 | 5.43, 5.10, 4.84, 5.30, 4.99, 4.80 | 5.50, 5.16, 4.85, 4.98, 4.63, 4.79 |
| `burst`, worst stall in s | 3bd3f50 | 0.77, 0.81, 0.98, 0.91 | 0.94, 1.00, 0.77, 1.05 |
| | b249002 | 0.89, 0.97, 1.03, 0.99, 0.78, 0.83 | 0.81, 0.89, 0.95, 0.90, 1.13, 0.97 |
| `overload`, GB/s | 3bd3f50 | 6.10, 5.20, 4.89, 4.62 | 4.57, 5.08, 5.13, 4.85 |
| `4kb`, MB/s | 3bd3f50 | 84, 39, 73, 74 | 70, 75, 73, 61 |
| `256kb`, GB/s | 3bd3f50 | 2.44, 2.51, 2.74, 2.61 | 2.66, 2.47, 2.69, 2.42 |

The median of `peak` is 7% lower in one order and 3% in the other. Both are inside the older program's range, so a loss of a few percent is neither shown nor ruled out.

## The profile

`perf record` on the helpers during `peak` on a busy machine, as shares of their CPU:

| | |
|---|---|
| Receiving (`recvmsg`; the copy alone is 17%) | 24% |
| Codec and statistics, no function above 5% | about 25% |
| Sending copies and answers (`sendmsg`) | 10% |
| Digests and checksums | 7% |
| `memmove`, mostly into the direct-write buffers | 6% |
| System calls that write the journal and packs | 8% |

The profile is flat, and two limits stand close together. With the pool on tmpfs, 8 cores gave 7.2 GB/s in one run, beside 0.69 for SST. On the
disk the three writes of each record take 2 GB/s of the 2.7 to 3.9 that plain 4 MB synced writes reach. So 10 times needs
faster disks, and would then take all the CPU there is. The one design that removes both costs is to write straight to the store (6.8 to 8.5 GB/s
against 4.5 to 5.8 in the same runs), and `staging-or-straight.md` says why it lost.

With 4 KB blocks the codec is under 1% and the kernel half, largely wake-ups; malloc is another 15%. Sending the data with
the offer would save one of three round trips. It was not built.

## Baseline against 5fdb610

Timed alternately, three times each, with every run verified. The virtual CPUs waited under 2 s in a run. Throughput is the baseline's, so its rise since 447ac2b is this VM's disk and no gain.

| | 5c8f0b4 | 5fdb610 |
|---|---|---|
| `disk`, GB/s written | 5.54, 3.95, 3.35 | 4.81, 3.86, 3.69 |
| `peak`, GB/s | 5.73, 4.65, 5.35 | 5.40, 4.59, 5.45 |
| `peak`, GB per CPU-s | 0.94, 0.93, 1.00 | 1.00, 0.96, 1.07 |
| `burst`, worst stall in s | 0.77, 1.08, 0.90 | 0.85, 0.96, 1.00 |
| `drain`, s | 0.84, 0.97, 1.01 | 0.69, 0.79, 0.63 |
| `overload`, GB/s | 4.34, 4.13, 3.93 | 5.82, 4.87, 4.94 |
| `overload`, worst lag in s | 1.69, 2.49, 3.38 | 0.18, 0.24, 0.23 |

## What helped

- **Packs written before the cache overflows** (af52e04): see `pack-size.md`.
- **A cap on what one pack reads back** (94e420f). Two 48 MB packs on top of a full cache passed 256 MB. With 7ddf486, on a busy
  machine: 258 and 253 MB became 224 and 227 under overload, and 293 and 256 became 241 and 243 on noise.
- **4 MB pack writes from huge pages** (7ddf486) is unproven. In a test of the disk alone, eight appending writers got 4.7 GB/s
  against 3.6 with 1 MB of small pages, but `peak` did not move.

## What did not

Each row adds to the one before. `peak` in GB/s, three runs:

| | |
|---|---|
| As it was | 5.75, 4.45, 4.80 |
| 4 MB pack writes | 5.14, 4.36, 4.86 |
| 8 MB journal writes | 5.22, 4.83, 4.52 |
| 32 spare journal segments, so that none is deleted and grown again | 5.25, 4.76, 5.37 |
| Packs of at most 16 MB | 5.09, 5.55, 4.75 |

- I guessed that `recvmsg` was slow because each chunk lands in a different buffer. Recycling one buffer left its cost at 0.70 of
  the codec's, and so did huge pages for the heap. Smaller socket buffers gave 0.75 against 0.77.
- For 4 KB blocks, a larger thread cache in malloc cut libc's share by a third, with no gain in throughput that the noise let me see.
- The first disk limit used small pages and 24 writers, and came out below what the pool itself wrote. It now uses huge pages and 16.

## The peer

SST with four blocks a step gave 1.06 GB/s against 0.93 and 1.00 with one, on a busy machine. Its MPI data plane hung. Its UCX
data plane is about 6% faster than TCP, with two blocks a step, and is reported too.
