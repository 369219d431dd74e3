# Figures of earlier builds

These stood in the manual until [this release was timed](timed-against-the-last-release.md). For most of the scenarios they are the latest that there are.
They are of release 0.3.0 (e5ea1d4), unless another commit is named, and by [the manual's method](../docs/performance.md#method).

## The main job

| Scenario | What | Raw GB/s | Raw GB per service CPU-s | Ranks' and uplinks' CPU-s per GB |
|---|---|---|---|---|
| `peak` | The default: ranks compress | 4.67 (3.95 to 4.73) | 1.85 (1.34 to 1.97) | 2.09 (2.03 to 3.10) |
| `helper` | `encode = "helper"` | 3.70 (3.36 to 3.76) | 0.77 (0.75 to 0.79) | 1.92 (1.90 to 1.97) |
| `sst` | SST over TCP, then ZFP and BP5 | 0.77 in each run | 0.11 to 0.12 | |
| `disk` | Limit: synced writes of two copies and the packs | 8.9 (8.3 to 9.4) | | |
| `tcp` | Limit: plain TCP into the service's cores | 20.0 (16.9 to 21.0) | | |

`peak` is of 83535703, and `helper` of 68db1369 or shortly before. The plot is of f9f8068, from `bench/results.jsonl`.

![Throughput beside ADIOS2 and the machine's limits](../docs/images/throughput.png)

## Against release 0.2.0

Shares are of 0.2.0's figure in the same pair of runs, timed alternately with default settings. Each link leads to the roofline, and to what was tried.

| | Scenario | Target | Measured |
|---|---|---|---|
| Worst stall where links limit: real fields, a core for each rank | `links-cores` | 0.5 | 0.49 (0.47 to 0.54) |
| The same, with 16 ranks on each core | `links-ranks` | 0.5 | 0.67 (0.61 to 0.71), [**missed**](shrinking-while-waiting.md) |
| The same, from the generator | `links-generator` | 0.6 | 0.63 to 0.64, [**missed**](shrinking-while-waiting.md#what-is-missed) |
| Real ranks' wire bytes over stored ones | `links-ranks` | 1.27 | 1.26 (1.23 to 1.28) |
| Slowest sender over the median | `links-ranks`, `links-weak` | 1.25 | 1.11 (1.03 to 1.23). With a weak link 1.29 to 1.32, [**missed**](slowest-sender.md) |
| From due to visible: a core for each rank | `links-cores` | 0.5 | 0.50 (0.47 to 0.54) |
| The same, with shared cores or from the generator | `links-ranks`, `links-generator` | 0.5 | 0.67 to 0.73, and 0.65 to 0.66, [**missed**](due-to-visible.md) |
| `best` against SZ3 | `codec` | 1.5 times its ratio, at twice its speed | [The ratio is met, and the speed **missed**](../docs/codec.md#speed-and-ratio) |
| Throughput when helpers compress | `helper`, `sst` | 10 times `sst` | 4.3 (4.2 to 4.7), [**missed**](raw-path.md) |
| CPU-s for a raw GB in the `fast` coding: rank | `cpu` | 0.35 | 0.73 to 0.85, **missed**. 0.2.0 takes 0.88 to 1.02 |
| The same: uplink | `cpu` | 0.12 | 0.12 to 0.14, **missed** in two runs. 0.2.0 takes 0.14 to 0.17 |
| The same: helpers and etcd | `cpu` | 0.15 | 0.34 to 0.41, [**missed**](raw-path.md#the-cpu-of-a-raw-gb). 0.2.0 takes 0.38 to 0.49 |
| Steps a second on S3, at 100 ms a request | `slow-s3` | 5 | 5.8 and 6.0, in two runs |
| Longest send while a ledger is handed over | `handover` | No longer than with 0.2.0 | † 8 ms (8 to 21), against 12 (11 to 12) |
| The same with 500,000 votes | `handover-large` | 2 s | † 0.15 s, in one run |
| `IN_DOUBT` among 80,000 ranks, with resizes and faults | `tools/swings.py --sizes 64 256 64` | 0 | † 0 in two runs. One [**missed** the limit on stalls](one-machine-figures.md#the-swings) in its last step |

† Some or all of these runs are of the commit before, 81d3f0b.

Where links do not limit, nothing is gained. `burst` takes as long as with 0.2.0. `peak` has 0.86 (0.66 to 0.90) of its rate, and costs the ranks' machine [half as much CPU again](one-machine-figures.md#peak-is-slower).

These are the ranges of three runs, timed alternately with release 0.2.0, with six real fields.

| Scenario | Worst stall of 0.2.0 | Now |
|---|---|---|
| `links-cores` | 2.05 to 2.08 s | 0.96 to 1.11 s |
| `links-ranks` | 1.99 to 2.10 s | 1.29 to 1.41 s |
| `links-pause` | 1.97 to 2.33 s | 1.26 to 1.40 s |
| `links-kill` | 2.05 to 2.11 s | 1.25 to 1.58 s |
| `links-generator` | 2.90 to 2.92 s | 1.82 to 1.86 s |

## Other targets

The figures of `neighbour`, `analyses` and `wide` are of f9f8068.

| | Target | Measured | Scenario |
|---|---|---|---|
| Cost | 2 raw GB per service CPU-s | **Missed**, as above | `peak` |
| Worst stall in a 4.3 GB aligned burst | 1.25 times its bytes over peak throughput, plus 0.3 s: 1.45 s | 0.55 s (0.48 to 0.62) | `burst` |
| Draining 4 of the 8 helpers in such a burst | None at this size; [scale.md](../docs/scale.md) has large pools | 0.73 s (0.57 to 0.82), with a worst stall of 0.61 s | `drain` |
| 34 GB offered within 0.2 s | 90% of peak throughput; answers within 2 s | 96% (88 to 99%); 1.19 s at most. Every block was saved within 6.3 s | `overload` |
| A small simulation beside one 20 times busier | Its stall grows by at most 0.5 s | 0.18 s (0.13 to 0.18) | `neighbour` |
| Worst publish lag | 1 s | 0.46 s (0.35 to 0.47) at peak. **Missed** overloaded: 1.84 s (1.36 to 1.91) | `peak`, `overload` |
| Largest helper's memory | 256 MB | 173 MB (149 to 192) at peak, and 225 MB (225 to 232) overloaded | `peak`, `overload` |
| Features and pictures on, 16 blocks a step | 0.5 raw GB per service CPU-s | 0.56 (0.52 to 0.60), with a lag of 0.36 s | `analyses` |
| The same, 2,000 blocks a step | The same | 0.89 (0.70 to 0.90). The lag target is **missed**: 3.7 s (3.7 to 4.4) | `wide` |

Lag grows under overload because [write-back yields to intake](write-back-yields.md). `wide` analyses a step of 16.8 GB before it is published. Features and pictures are off unless a field asks for them; with both on, plan four times the helper cores.

## Derived fields

`./run bench derived` computes the Q criterion of three float32 fields, decoding and storing included. These are three runs of 83535703, whose results were float32.
With today's float64, three runs on one core of a busy machine gave 0.70 to 0.81 GB per CPU-s, and 1.1 to 2.5 times NumPy's.

| | Target | Measured |
|---|---|---|
| Raw GB per service CPU-s | 1 | 0.68 (0.61 to 0.68), **missed** |
| Times NumPy's, in memory on one core | 5 | 1.25 (1.06 to 1.39), **missed** |
| Added mean stall of a burst, while a step of 2,016 blocks is derived | 10% | 27% (27 to 45%), **missed** |
| Largest helper meanwhile | 256 MB | 239 MB (238 to 242) |

## Bearing two failures

Each row is of one run.

| Scenario | Pool and load | Wire bytes over stored, with one and with two | Ratio of stalls |
|---|---|---|---|
| `two-stripes` | 10 domains, the generator | 1.19 and 1.37 | 1.15 |
| `two-stripes-ranks` | The same with real ranks | 1.25 and 1.46 | 1.15 |
| `two-stripes-smallest` | 5 domains | 1.36 and 1.76 | 1.47, **missed** |
| `two-copies` | Private uplinks, so two copies against three | 2.2 and 3.2 | 1.41, **missed** |
| `two-copies-full` | The same on links that three copies all but fill | 2.3 and 3.5 | 1.57, [**missed**](copies-for-two-failures.md#private-uplinks-on-a-full-link) |
| `two-paused` | One helper is paused for 4 s, against two | 1.19 and 1.38 | 1.32 |

## Whole steps

`./run bench steps` times 2,000 writers with 500 fields of 4 KiB (`many-fields`), and 8 writers with 730 MB each (`large-calls`). At full size it needs 20 GB of disk, and about 50 GB of memory for SST.
The first table is at full size. The other figures are of earlier commits, and of one to three runs on 3 cores of a busy machine, where the loads are an eighth of their size.

| Scenario | Target | Measured |
|---|---|---|
| `many-fields` | Twice the stall of 8 MiB blocks; 15 µs of CPU an array | Both are **missed**: see [the cost to a rank](../docs/writing-reference.md#what-it-costs-a-rank) |
| `large-calls` | 1.25 times the stall of blocks, within `buffer_bytes` | Both are met: see there too |
| `many-fields-published` | A lag of 3 s; 512 MB a helper; 1.15 times the records' bytes | 1.4 to 1.6 s; 200 to 205 MB; 1.06 |
| The same, one field read | 3 times its bytes, in a request for each pack and three | 1.05 times, in 27 or 28 reads for 24 or 25 packs, not counting listings |
| `many-fields-faults`, `large-calls-faults` | 2 s more | In one run each, at most 0.54 s more stall. A pause in a growing pool adds 2.0 s of lag, which is at the limit, and the other faults at most 0.84 s |

The last two kill or pause the step's assembler a third of the way into a burst, while the pool gains or loses two helpers. They compare with a pool of the smaller size that is left alone.
They use the [generator](../docs/load-testing.md#whole-steps), as `amr` and `particles` do, so every cell is verified. The others use real ranks, and check samples.

| Scenario's ending | Who stores the step | Many fields: stall | CPU for an array | Large calls: stall |
|---|---|---|---|---|
| None | Tidepool | 0.62 to 0.66 s | As above | 0.43 s |
| `-bp5` | The ranks, with ZFP and BP5 | 1.9 to 2.7 s | 27 to 31 µs | 2.6 s |
| `-bp5-raw` | The same, uncompressed | 1.1 to 2.4 s | 23 to 32 µs | 7.5 s |
| `-sst` | SST's readers, with ZFP and BP5 | 1.2 to 2.2 s | 46 to 59 µs | 0.97 s |

ADIOS2 gets the same arrays through its Python binding, which adds 0.7 µs to each. On both sides one process stands for 125 writers of small fields.

In one run at an eighth of the size, on two cores, BP5 read one field in 256 reads of 18 MB, or 18 times its raw size. SST's reader had a step stored 3.6 to 3.7 s after its writers ended it, and took 2.3 to 3.0 GB.
Pausing that reader (`-sst-paused`) added at most 0.2 s to the stall, and 12 s to the lag. A killed reader was not timed, and BP5 has no service to fail.

`./run bench limits` writes one step at each limit, or just past it, from one process. These are of one run, with three helpers on another core of a busy machine.

| Scenario | Step | Outcome | Largest helper |
|---|---|---|---|
| `most-writers` | 65,536 writers, opened in turn | Published after 100 s | 156 MB |
| `most-arrays` | 4,096 fields with 4,096 boxes each | Published after 57 s | 680 MB |
| `largest-call` | 4 GiB in one call | Published after 6.5 s | 32 MB |
| `too-many-arrays`, `too-many-of-one` | 4,096 arrays more, from 17 writers or from one | Refused once the step is complete, or at the call that passes the limit | 567 MB |

## Other blocks

`4kb` is of 83535703. `noise` is of 78b8328, on a host so busy that the same work took up to three times the CPU.

| Scenario | Block | Raw GB/s | Raw GB per service CPU-s | Limited by |
|---|---|---|---|---|
| `4kb` | 8x8x16 | 0.072 (0.067 to 0.091) | 0.012 | Messages and wake-ups for each block |
| `noise` | Incompressible | 0.32 (0.25 to 0.33) | 0.17 | Every raw byte is staged, and then packed. Lag reached 2.6 s |
