# Few files in the store

The target is at most one file for 16 blocks (0.0625). The swings gave 0.10 to 0.36: every helper that staged a block of a step wrote a pack of
its own, and stale views, resizes and the balancer scatter a step over hundreds of helpers.

All figures are single runs of `tidepool generate` and `verify` on one 32-core machine that had other work, so stalls and CPU vary by up to 3x
between like runs, and only the counts of files are steady. Blocks of 1 and 8 MB used a folder in memory. "Before" is 4b0f271.

## Who writes

| Option | Outcome |
|---|---|
| Rewrite small packs when the step is complete | Not built: the store would still get every small file |
| The team's writer fetches from the others | Not built. Votes give neither sizes nor what is being written already, a paused member holds up the writer, and drainers need a second mechanism |
| Holders push to the writer; everyone under 20 records joins a team (8ad0402) | Fewest files, but over half of a scattered step of 8 MB blocks went into shared packs |
| **The same, but of large blocks only the smallest holdings move** (c0e91ab) | Chosen |

With a push, the holder knows its own sizes, and its fallback is local: it writes its own pack. The cost is a round trip to ask for room, without
which a helper that writes for six teams at once would need 150 MB.

| Load | Helpers | Files a block: before, all join, chosen | Worst lag, s | Records in shared packs: all join, chosen |
|---|--:|---|---|---|
| 1 x 2,000 x 8 MB | 128 | 0.065 to 0.095; 0.038 to 0.047; 0.049 to 0.050 | 0.58 to 0.65; 0.83 to 1.5; 0.67 to 0.78 | 44 to 60%; 21 to 23% |
| 8 x 2,000 x 1 MB | 256 | 0.080; 0.027; 0.043 | 0.55; 1.27; 0.40 | 49%; 6% |

The shares include the writers' own records, which cross no link. For small blocks the two rules are the same:

| Load, 4 KB blocks | Helpers | Files a block: before, after | Worst lag, s | Pool's CPU, s |
|---|--:|---|---|---|
| 40 x 250 | 256 | 0.297; 0.020 | 0.62; 0.80 | 73; 61 |
| 40 x 250, a straggler in each, one helper paused | 64 | 0.221; 0.023 | 0.57; 0.62 | 38; 25 |
| 20 x 2,000 | 256 | 0.049 to 0.050; 0.029 to 0.030 | 0.56 to 0.61; 0.38 to 0.52 | 100 to 106; 97 to 117 |
| `tools/swings.py --ranks 250 --period 10` | 64 to 512 | 0.36 (at 0.1.0); 0.042 | after: 1.59 | |

The hardest case for memory that was run is 8 x 800 x 8 MB on 48 helpers, spread over 20 s, with all eight stragglers at once. Caches overflowed and
95% of the records went into shared packs: 0.034 files a block, a lag of 0.62 s, and 150 MB in the largest helper.

**Drains.** No assembler asks for a half-built step, and 448 drainers would write a file each for 40 steps. They meet at writers chosen by a hash
instead. A drainer writes its copies of others' records too, as it always has, so such a step is stored up to twice.

## When to write unasked

A few records now wait 90 s, not 10 s, and a slow local disk no longer makes a helper write at once. The early write of a crowded cache came at 16 MB,
which is 15 records of 8 MB blocks, so I first made it wait for 20 records everywhere. I also let a pack read back 24 MB, not 16. Steps of under 768 blocks now keep
both old limits, after one poor run of `overload`, whose steps have 250. The runs vary enough that this may have been chance.

| `./run bench`, 8 helpers | `peak`, GB/s | `overload`: GB/s | Worst lag, s | Largest helper, MB |
|---|---|---|---|---|
| Before | 4.82, 4.22, 5.27 | 4.74, 4.48, 5.00 | 0.38, 0.58, 0.35 | 192, 195, 177 |
| New limits for every step (63e4d4e) | 4.34 | 3.85 | 0.94 | 218 |
| **For wide steps only**, with later changes to admission | 4.64, 5.28 | 5.10, 5.15 | 0.37, 0.59 | 170, 202 |

## What grew under overload

| Was | Is |
|---|---|
| Every poll carried and merged a whole step's votes | A poll first asks about 32 blocks that the member lacks, and a repeat only about undecided ones |
| Polls that timed out at 250 ms made every vote look undecided, and the assembler ran Paxos for each | It waits 2 s for the first answer |
| A holder silent for 300 ms led to its second holder, and then to everyone, each with the whole list of missing blocks | The wait grows with how late others are. Holders get only their own blocks, and everyone is asked only if no slow holder explains the gap |
| A flush that queued for 5 s behind working writes was refused, and the second holders wrote it again | The limit runs from the last write that ended |
| One question every 2 s for each step and origin, and promotion after 1 s of silence | One for each origin, and 5 s |
| The partner watch scanned all holdings every 100 ms | Every 2 s. It still looks at the link every 100 ms |

These were found by reading, and not measured one by one. With 80,000 ranks on 512 helpers and every core saturated, all 80 steps were published with no
round beyond the first: 0.026 files a block, and a lag of 0.76 s at the median and 3.4 s at worst.

## What failed

Seeds 4398 and 5506 of an early version: a drainer's write of a shared pack failed but had landed, after the holders had given up and the step was
tidied. The writer retried its look at the folder, but left first. It now keeps one record of a failed pack as its own, so the usual retries, and a
drain's passing on, end with that look.

The file that stays when a late writer and the assembler both end within 30 s (`simulation.md`) still stays. A cure needs a durable list of steps to
look at again.
