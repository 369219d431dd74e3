# Leads about crowds and late answers

These were tried on six cores of a machine that others used.

## 909 late BUSY answers at the full load

One sender's share, 40 runs of 21 ranks with 8 MiB each, ran on one core behind a link of 1.5 Gbit/s. A spinning process stood in for a host that withholds CPU.

| The spinner's niceness | Slowest answer, s | Worst stall, s |
|---|--:|--:|
| No spinner | 1.3 | 4.4 |
| -6 | 1.5 | 4.7 |
| -12 | 2.6 | 5.2 |
| -20 | 5.6, 6.9 | 17 |

The third row looks like the full load: 532 late BUSY and 6 late SAVED, all begun in the burst's first second, and no IN_DOUBT. The slow senders there did have CPU withheld. Some 200 of the generator's ranks share a thread,
whose timers wait for the work of all of them. That is the likely cause, but it is not proved, and not fixed.

## Waking an idle run without etcd took 3.9 s

Not reproduced. Six idle runs on eight helpers were each opened and sent a block, with etcd killed or stopped for up to 150 s. That took at most 0.06 s, or 0.4 s once the runs had left `status`, and 0.9 s with a helper paused as well.
