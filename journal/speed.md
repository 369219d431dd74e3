# Where the main job's time goes

The first working version (tag `baseline`) already ran at about 6 times SST with ZFP. The aim was 10. This work did not raise
peak throughput; it fixed overload. Current figures and the method are in `docs/performance.md`.

## Baseline against cb0f6fa

Timed alternately, three times each, with the newer benchmark script on each program. The host was contended during the
baseline's third run (its virtual CPUs waited 136 s, against 4 to 18 s in the others), so that run flatters the change.

| | `baseline` | cb0f6fa |
|---|---|---|
| `peak`, GB/s | 5.59, 4.40, 3.41 | 4.97, 5.08, 4.85 |
| `peak`, GB per CPU-s | 0.89, 0.94, 0.77 | 0.91, 0.98, 0.94 |
| `peak`, helper MB | 152, 161, 160 | 179, 175, 166 |
| `burst`, worst stall in s | 0.73, 0.83, 1.32 | 0.77, 0.80, 0.80 |
| `overload`, GB/s | 4.35, 4.24, 2.98 | 5.30, 4.45, 4.74 |
| `overload`, worst lag in s | 2.78, 3.23, 1.82 | 0.49, 0.48, 0.46 |
| `overload`, helper MB | 297, 244, 243 | 199, 200, 184 |

The fastest single `peak` run was the baseline's, and memory at peak rose by about 15 MB, 8 of them for the packs' buffers.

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
