# Three versions on one machine

Did the new [send path](send-path.md) help where no network limits? Each program ran under today's `./run bench peak burst --tidepool PROGRAM`, with its own defaults,
in three rounds. The order rotated, because a fresh VM's disk slows with use: it wrote 6.5, 3.0 and 2.7 GB/s before the rounds. Every run was verified. `docs/performance.md` has the method.

| Rounds 1, 2, 3 | 5c8f0b4 (baseline) | e6803db (last release) | f9f8068 |
|---|---|---|---|
| `peak`, GB/s | 5.49, 4.55, 4.00 | 5.25, 4.02, 4.60 | 6.24, 4.90, 4.85 |
| `peak`, GB per service CPU-s | 0.94, 0.93, 0.94 | 0.92, 0.87, 0.98 | 2.46, 2.29, 2.40 |
| `peak`, ranks' and uplinks' CPU-s per GB | 0.96, 0.89, 0.91 | 0.97, 0.96, 0.90 | 1.25, 1.42, 1.39 |
| `burst`, worst stall in s | 0.73, 1.00, 0.89 | 0.77, 1.20, 0.90 | 0.43, 0.59, 0.62 |
| Times `sst`, with the service compressing | 8.2, 6.6, 5.6 | 7.8, 5.8, 6.4 | **4.2, 3.8, 3.7** |
| The same, with private uplinks | | | **5.5, 5.5, 5.2** |

The stall fell by a third. Throughput was higher in each round, but its median is inside the older ranges. The service's cost fell to 40%, mostly because
compression moved to the ranks: both sides together went from about 2.0 to 1.8 CPU-s per GB.

On another quiet VM, from e6803db to 211133a, a lone 4 KB send went from 2.99 to 3.48 ms, and a small run's stall beside a hog from 0.188 to 0.139 s.

## The misses

The causes come from CPU use and the design. Nothing was profiled.

- **Ten times SST.** With helpers compressing, the new path is slower than the old. Behind the shared uplink's one thread the service idles on 5 of its 8 cores.
  Behind private uplinks it spends 1.5 CPU-s per GB, against 1.1 before, so 8 cores could not pass 5.4 GB/s. We did not find where that CPU goes; a holder now also checks that each record decodes.
- **Lag under overload** is 1.13 s, where e6803db's page gave 0.24 s. That is the expected price of [yielding](write-back-yields.md).
- **Memory under overload** is 259 MB, where that page gave 191 MB. Yielding keeps the cache full and has more packs in flight, which is the likely cause.
- **`wide`'s lag** is 3.7 s, as on that page, though its cost has halved. Its 16.8 GB take about 19 CPU-s, or over 2 s of all 8 cores. It and `neighbour` were timed on another quiet VM.

## A first attempt, on a busy host

The disk wrote 1.3 to 3.7 GB/s, and one program's CPU per GB varied threefold. The host calmed during the third round, so these compare poorly.

| Rounds 1, 2, 3 | 5c8f0b4 | e6803db | 78b8328 |
|---|---|---|---|
| `peak`, GB/s | 2.54, 1.94, 3.05 | 2.03, 2.29, 5.04 | 3.26, 2.40, 3.16 |
| `peak`, GB per service CPU-s | 0.42, 0.35, 0.69 | 0.37, 0.39, 1.10 | 1.24, 0.96, 1.24 |
| `burst`, worst stall in s | 2.09, 5.36, 0.98 | 1.88, 3.98, 0.87 | 0.99, 1.67, 0.86 |
| `helper`, GB/s | | | 1.21, 0.99, 2.89 |
| `helper-private`, GB/s | | | 1.64, 1.51, 3.82 |
| `private`, GB/s | | | 2.24, 1.98, 5.20 |
| `overload`, worst lag in s | | | 3.03, 2.44, 2.79 |
| `drain`, s | | | 2.11, 1.68, 0.40 |
| `analyses`, GB per service CPU-s | | | 0.20, 0.22, 0.32 |
| `wide`, GB per service CPU-s | | | 0.38, 0.36, 0.62 |
| `wide`, lag in s | | | 8.7, 9.7, 7.5 |
| `neighbour`, added stall in s | | | 0.50, 0.65, 0.25 |

The other block shapes, the calls, the capped links, UCX and inline ADIOS2 were not timed again, so their figures have left the manual.

## 0.3.0 against 0.2.0

These ran on three fresh VMs of 32 cores, alternately, with the older commit first.

### Peak is slower

| Pairs 1 to 3, and 4 to 6 on another VM | cbc8131 | 81d3f0b, and then e5ea1d4 |
|---|---|---|
| GB/s | 6.38, 4.63, 4.49; 6.62, 5.68, 4.88 | 4.80, 4.45, 4.68; 4.34, 4.88, 4.40 |
| GB per service CPU-s | 2.18, 1.92, 2.20; 2.27, 2.36, 2.31 | 1.87, 1.78, 1.99; 1.65, 1.91, 1.92 |
| Ranks' and uplinks' CPU-s per GB | 1.52, 1.60, 1.42; 1.48, 1.32, 1.34 | 2.14, 2.17, 1.80; 2.32, 1.93, 2.09 |
| Worst lag in s | 0.82, 1.83, 2.60; 0.47, 1.67, 1.79 | 0.49, 0.41, 0.48; 0.57, 0.48, 0.55 |

The first pair on each VM gave cbc8131 the fresh disk. The other four have 0.86 to 1.04 of its rate. The lag is mended, but both sides spend more CPU.
The ranks' part matches [what shrinking costs](shrinking-while-waiting.md#what-it-costs) where waits are too short for it to gain. The service's part was not profiled.

In `burst` the senders spent 5.0 to 6.6 CPU-s a GB against 1.2 to 1.5. Between bursts the generator shrinks every block ahead, so that is not a real rank's cost.

### The swings

`tools/swings.py --sizes 64 256 64` saved all 560,000 blocks in both runs, with none in doubt.

| Worst stall in s | 64 helpers | To 256 | One killed | One paused | To 64 | Steady | Steady, the last |
|---|---|---|---|---|---|---|---|
| 81d3f0b | 1.13 | 1.69 | 1.63 | 1.75 | 2.00 | 1.96 | 3.73 |
| e5ea1d4 | 1.23 | 1.70 | 1.70 | 1.63 | 1.73 | 1.75 | 2.95 |

The last step has no fault, yet was the slowest both times. The first run failed for it, as it is over 2 s longer than the first step. Our guess of a noisy host was wrong:
in the second run the VM's cores were nearly 90% busy for two seconds of that step, with at most 1% stolen. It was [the generator's ranks hanging up](bugs/last-step-of-the-swings.md).

### Figures that depend on the machine

- `many-fields` stalled for 1.27 s and took 16 µs of a rank for an array, where b534ada had taken 12 on another day. We suspected the smaller buffer of c24e32b. Timed in turn, b534ada stalled for 1.23 to 1.30 s,
  and e5ea1d4 for 1.07 to 1.14. Without c24e32b it took 0.91 to 0.97 s, but 22 to 23 µs an array in all processes against 18 to 21. It stays, since it keeps large calls within `buffer_bytes`.
- In `cpu` a rank took [0.34 to 0.39 CPU-s a GB](raw-path.md#the-cpu-of-a-raw-gb) on six cores of another machine, and twice that here. Its share of cbc8131's is about 0.85 on both.
