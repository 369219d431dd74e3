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

## A large shrink with two failures stalled for 2.1 s

`tools/swings.py --failures 2 --sizes 12 96 12 --simulations 5 --period 6` also has the shrink as its worst step: 1.77 s, against 0.7 to 1.4 s when steady. Stale views were suspected, but with `--view-delay 0` it took 1.79 s.
Here the drains share the cores of the helpers that stay, so this does not explain the run on many machines.

## Faults that were seen once

One run each of these passed, so nothing was reproduced:

| Seen | Tried |
|---|---|
| Two IN_DOUBT, and two blocks at 2.3 s, with `--failures 2` | Seed 5 of `test_soak` with two failures, and the two swings above, which had no doubt |
| Two steps were late after the whole pool was killed; slow publishing after a restart | `test_the_whole_pool_is_killed_and_resumed` |
| A block waited 2.8 s as eight helpers drained | The swings above, whose slowest block took 1.8 s while 84 drained. They heal no cut |
