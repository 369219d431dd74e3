# Shrinking only where it pays

## The problem

An uplink asked its ranks to [shrink](shrinking-while-waiting.md) their records as soon as its backlog exceeded its window. On fast links that took half of a rank's CPU, for a ratio of 7.52 in place of 7.49:
a record left before its shrinking had got far enough to be handed over. There were three causes.

1. Ranks that share a core shrink that many times more slowly, and were asked as early as those with a core each.
2. The window closes between bursts, so at the start of each, every link looked slow.
3. Spare CPU was judged by the whole machine's count of runnable threads. A job on a few cores of a large machine was never crowded by that measure, and an idle job beside a busy one always was.

## The roofline

A window is what the link carries in 50 ms or more. Shrinking a block of 8 MiB took about 20 ms of a core. With *n* ranks on a core, it therefore ends in time only if the backlog is about *n* windows.
Without any shrinking, a rank's floor is 0.24 to 0.30 CPU-s a raw GB, for the digest and the codec on cold memory.

## Options

| Option | Outcome |
|---|---|
| Never shrink | 0.62 of the rank's CPU in a trial, but a burst that links limit takes half as long again |
| Only past eight windows | 0.74 in a trial. Ranks with a core each would no longer shrink in bursts of under 0.4 s, where it does pay |
| Past as many windows as ranks share a core, with the window remembered from the last 0.1 to 0.2 s of backlog | Chosen. With a core each, and in a first burst, nothing changes |
| Spare CPU from the idle time of the job's cores in `/proc/stat` | Not built. It needs two looks some ticks apart, and the first is wanted at once |
| Spare CPU from how long the loop's thread has lately waited for a core | Chosen. The kernel counts it for each thread, so it is of the job's cores whoever else uses them |

A rank that finds its cores busy looks again after twice that wait, and after 200 ms at most. It used to wait 200 ms always, and ranks that have just compressed together always find them busy. That part was not timed alone.

## Figures

02521145 against the same with this change, alternately, on a 32-core AMD EPYC VM that ran nothing else. The second also had [a trial](what-a-block-costs-its-sender.md#lending-the-loop) that saves 30 µs a block, or 0.004 CPU-s a GB here.

| Scenario | Figure | Before | After |
|---|---|---|---|
| `cost-8mb` | Ranks' CPU-s a raw GB | 2.12, 1.82, 2.13 | 0.85, 0.76, 0.75 |
| | The uplink's | 0.20, 0.18, 0.18 | 0.17, 0.14, 0.15 |
| | Raw GB/s | 5.05, 4.94, 4.68 | 5.35, 5.78, 5.70 |
| | Largest helper, MB | 94, 96, 100 | 145, 108, 110 |
| `links-ranks` | Worst stall, s | 2.08, 2.02, 2.07 | 2.05, 2.08, 2.06 |
| `links-cores` | | 1.92, 1.92, 1.97 | 1.92, 1.88, 1.87 |
| `links-fast` | | 0.36, 0.33, 0.35 | 0.34, 0.34, 0.30 |

A link that has become slow since the last burst costs up to 0.2 s of records that leave at full size, once.
The generator's bursts [have become slower](why-bursts-got-slower.md) by this rule, since its ranks shrink ahead, at no cost to the burst.
