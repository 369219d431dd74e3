# Spreading a burst

## Problem

After [full-links.md](full-links.md), 80,000 ranks on four helpers' machines still had sends in doubt with at most one faulty helper, which breaks P4. At ec468f2 the swings with 4 KB had 348
on four machines and 2,169 on three. We had blamed the growth. But a steady pool of 512 helpers had 274 in a step with no fault and no new view.

We counted messages by type, timed every commit, and logged TCP's state of each link that a failed commit had tried. The pool has two regimes:

| 512 helpers, 4 KB | Blocks a second | Writes to sockets | New connections | Packets dropped | Commits over 0.75 s |
|---|--:|--:|--:|--:|--:|
| Ranks call no faster than they are served | 18,000 | 800,000 | 6,000 | 0 | 0 |
| Queues have formed | 8,000 | 1,320,000 | 72,000 | 121,000 | 1,122 |

A group's 40 blocks share their votes and copies while they come together. Queues and moves part them, which halves the rate, and so the queues stay. A rank's delay shrank whenever it met no queue,
so the rule that was meant to prevent this led the pool to it every few steps. The failed commits had lost one packet three to five times, or waited on timeouts that a delay had raised to 1 to 4 s.

Figures are single runs on three sets of 11 VMs, side by side. Doubts count attempts, so one lost commit is often three or four. They are too rare to tune by, so we compared the tails of the commits' times.

## Options

| Swings | Block, helpers' machines | IN_DOUBT | Worst stall in a step, s |
|---|---|--:|---|
| Helpers hold back harder: 16 MiB for a machine, a target of 50 ms, down to a quarter of a block | 4 KB, four | 0 | 5.5 to 14.4 |
| | 4 KB, three | 5 | 6.9 to 16.7 |
| | 128 KiB, four | 0 | 17 to 67 |
| The same, and delays shrink by only 15% a step | 4 KB, three | 15 | 9.5 to 16.2 |
| Every burst is spread over 0.25 ms for each block of a machine, and helpers hold back harder | 4 KB, four | 3 | 5.2 to 10.3 |
| Over 0.4 ms alone | 4 KB, three | 0 | 10.8 |
| | 128 KiB, four | 4 and 3 | 12 to 22 |
| With Reno and linear timeouts | 128 KiB, four | 19 | 16 to 21 |
| With the spread stretched by each rank's last queue | 128 KiB, four | 0 | 17 to 24 |
| Over 0.4 ms, and helpers hold back a little: 48 MiB, 80 ms, half a block | 128 KiB, four | 0 and 0 | 10.5 to 20.2 |
| | 16 KiB, four | 4 | 8.1 to 12.1 |
| **The same over 0.6 ms** | 16 KiB, four and three | 0 and 0 | 12.1, and 15.1 to 15.7 |

Holding back cannot stop the calls, and cost throughput. A spread alone does not suit blocks whose bytes take longer than their messages. Either half of the milder limits left commits of over 1.5 s.
The first spread, of 0.4 ms and with the usual limits, is 68b48e1. The other losers were constants behind switches, and were never committed.

The price is plain: 4 KB blocks on 64 helpers stall for 12 s where they took 3 to 5. That a resize now adds nothing to this stall is no gain. On 64 machines the span is under a second, and is ignored.

## Who must wait

A fixed spread would make 40 simulations that are not aligned wait 12 s for a burst that never comes. Ranks cannot see each other, so helpers estimate the burst from when their groups' steps were due.
We considered a helper that all ledgers report to, and sums in the relays. Both are exact, and both put a new message and a new single fault on the path.

The first estimate counted any rank. After a growth, old helpers still had ranks of 31 runs, took each for a 512th of the load, and made staggered runs wait 8 s. Counting only a helper's own groups
brought those to 0.2 s. With 512 helpers each sees four runs, so a chance match still cost a few simulations 4.3 s in one step. Runs that open within a minute pay for the guess that they are aligned: 12, 12, 5 and 1.8 s.

At first that guess applied from a span of 1 s on. A fault test then held a run of 1,000 ranks for 2.8 s beside an idle one of 20,000, so since fbbaf8e it needs 30,000 blocks, as before.
A smaller burst is thus not spread in its first two steps. On four machines, 20,000 ranks had no doubts without any spread, but six commits took over 1 s in each of two steps.

## Losing machines

A pool that went from 15 machines to 4 met ranks that were spread over 2 s and needed 8: 400 doubts, and five answers over 2 s. Survivors now turn such offers away, so that no commit is in flight
while the first calls pass. Four such shrinks then dropped no packet, and took 2.3 to 3.3 s longer than a steady pool of the smaller size.

## Two storms of our own

- Every run dropped about 20,000 packets in its second step, with no resends. It was 45 s after the ranks had opened: TCP probed all their idle links at once. The time is now random.
- One sending VM lost a third of its CPU to its host, and made 10,000 connections a second for 16,000 ranks. Each retry came over 50 ms late, by when its offer had been withdrawn. It sent a quarter of its blocks
  and had 686 doubts. An offer now lasts 0.6 s in a crowd. That halved the connections, but the VM had partly recovered by then and no longer collapsed either way, so the cure is not shown.

## What the check found

An independent check found seven ways in which one faulty helper lengthened or prolonged the spread by over 2 s, of which six are fixed: see [final-check.md](final-check.md). We had asked whether a fault could start a wait, and not whether it could keep one from ending.
A helper that is cut off from etcd does not know that it is behind, so votes now carry each member's view version, and its ranks ask a seed. Having ranks poll seeds instead would be another flood. The fault's added wait fell from 4.2 s to 0.01.

Blocks that a rank sends in a row count as one, so that a few hundred ranks with many fields take no turns. That rule has a unit test, and no run on the VMs.

On the VMs, the sounding of [slow-sender.md](slow-sender.md) and these limits together cut a capped sender's step from 70 s to 42, and 8 MiB on four uncapped machines from 84 and 45 s to 36 and 35. With 512 KiB they cost 0.7 to 1.4 s of 15.

## Wrong guesses

- That new connections in a growth were the cause. A first step, in which every connection is new, dropped nothing.
- Linear timeouts, for the third time, now without BBR.

## Seen and left

- The 0.6 ms is fitted to these VMs. A fast network needs less, and a slower one could still fill. Measuring it would bring back the probing that caused the trouble.
- One helpers' VM lost 50 to 60% of its CPU to its host for two steps, which had 8 doubts. That is 128 slow helpers at once.
- Any change of the view moves nearly every group, even the loss of one helper. The span absorbs it.
- With 128 KiB, 512 helpers take 8 to 11 s longer than 64 on the same four machines, and once fell a period behind, with a stall of 48 s.
- A pool on one machine has no span. So a paused drainer that is alone on the second machine keeps up turns that would have ended: 5.8 s against 0.5. Asking whether a rank is on its helper's machine,
  instead of counting machines, should remove that step.
- The simulator has one machine, so only unit tests, `tests/faults/test_turns.py` and the runs above reach these rules.
