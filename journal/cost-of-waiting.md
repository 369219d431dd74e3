# The cost of waiting

## Problem

At e522524, 80,000 ranks on 512 helpers broke P4 and P6 on one machine, and 160,000 on 1,024 collapsed ([scale-one-machine.md](scale-one-machine.md)).
A block of 4 KB cost 1.2 ms of CPU on 64 helpers and 3.8 ms on 512, with a flat profile. So no function was slow: there were too many messages, and
their number grew with the delay that they caused. A waiting rank asked again and again. A rank that heard nothing for 156 ms connected elsewhere.
Helpers passed their queues round by noisy estimates of their rates.

All figures are single runs on one 32-core VM, with 40 aligned simulations of 4 KB blocks. Other work ran beside some of them, and runs of one
program differed by up to 2x, so only large steps mean anything. [scale-with-turns.md](scale-with-turns.md) has the repeated runs.

## 80,000 ranks on 512 steady helpers

| Design | Worst stall of three steps, s | IN_DOUBT | Slowest answer, s |
|---|---|--:|--:|
| e522524 | 34.6, 22.9, 11.2 | 34,569 | 6.9 |
| Offers stay queued with a beat every 0.6 s; patience by the size of the burst; late commits put off; 2 to 4 blocks in hand | 5.7, 9.1, 10.0 | 0 | 3.2 |
| Sparser beats, in two runs | 47, 39, 30 and 19, 21, 12 | 146 and 150 | 4.4 |
| Values ride with the offer; small blocks seldom move; one helper opens a run; shared packs (7e18361) | 4.7, 2.8, 2.9 | 1 | 2.5 |

The third row was not the beats' fault. In both runs the opening of 40 runs was still a storm of thousands of lost handovers when the first burst came
([membership-at-scale.md](membership-at-scale.md)), and the pool never caught up. The last row has four changes at once. Offers that were told to wait or moved
fell from 0.3 to 1.2 million to 41,000.

**Why values ride with the offer**, though the design says that no bytes move before a grant. The saving of one round trip is the smaller part. A helper that
has the values takes its blocks in step with each other, so they share one sync, one write to the second holder and one to each member.
It keeps at most 2,048 such offers, or 32 MB.

**Why a commit is put off.** STAGED at 1.1 s leaves a commit 0.8 s, and IN_DOUBT is a broken promise where BUSY costs one more call.

**Patience had the wrong measure.** It grew with the blocks for each helper, so a larger pool made ranks less patient, just as its cores became busier.

## 160,000 ranks on 1,024 helpers

| Design | Result |
|---|---|
| e522524 | 498 blocks in 80 s |
| 7e18361 | 86,000 blocks in 15 s, and then none: 1.2 million offers were turned out of helpers that took themselves for stuck |
| A block's second setback makes it four times as patient, and helpers too; fewer timers while a round is slow (d0efb07) | Two steps nearly done in 48 s, with 613,000 moves |
| Small blocks move only to an idle helper; the block limit may fall to 1 (0ca9135) | 10.6 to 14 s a step. When the next burst came at 14 s, it stood still in two runs of three |
| e89c517, period 24 s | 9.8 to 13.6 s a step, 800,000 blocks verified, 27 IN_DOUBT |

The floor of 12 blocks in hand, which [admission.md](admission.md) defends, was right only while waiting ranks were the load.

## Who gets the cores

Linux shares cores between sessions first. The generator was one session and the pool up to three, so a process of 2,500 ranks got 22% of a core, and one turn of its
loop took over a second. No real rank is so placed.

| Swings with 80,000 ranks | IN_DOUBT | Slowest answer, s |
|---|---|---|
| One session for all ranks, four runs as the code changed | 17, 12, 28, 2 | 2.0 to 2.2 |
| A session for each process (6ee4d9c), three runs | 0, 170, 48 | 1.9 to 2.2 |
| Ranks on 13 cores and the pool on 19 (f550608), one run | 1 | 1.96 |
| The same, with blocks in progress served before first calls (e89c517), two runs | 104, 0 | 1.91, 1.61 |

A session for each process starves the helpers instead. We kept separate cores, which is how real machines are, and does not depend on the kernel's grouping.
The generator also begins only 32 calls in a turn, so that its own lateness shows as stall and not as a late answer. The 104 came from 17 runs' ledgers within one
second. We did not find the cause; other tests were using the same disk.

## Old against new

The swings with 80,000 ranks, in turn on a fresh VM that ran nothing else, both with ranks and pool on their own cores. The host was contended during the third pair.

| | Worst stall, s | IN_DOUBT | Slowest answer, s | Files a block |
|---|---|---|---|--:|
| e522524 | 80.5, 31.3, and stopped unverified at 170 s | 83,206 and 20,343 | 2.68, 2.77 | 0.11 |
| e08ddea | 8.6, 7.5, 7.8 | 5, 4, 16 | 1.90, 1.90, 1.92 | 0.03 |

The same commit's one run with 160,000 ranks had 5,632 IN_DOUBT, where e89c517's had 27 on another VM. That size is at the edge: beside other work it still falls behind.
Patience then fell to 500 ms. On a quiet VM, 372bc51 and 2714e6e each had one run with no IN_DOUBT, and worst stalls of 6.0 and 5.3 s. The four runs of 2714e6e on a
contended host ([scale-with-turns.md](scale-with-turns.md)) were bad. e08ddea was not run beside them, so we cannot say whether the shorter patience made them worse.
With large blocks on few helpers, the peak is 9% lower than 5c8f0b4's ([speed.md](speed.md)); we did not look for the cause.

## What the simulation found

A declared run of 8,000 blocks (`simulate --crowded`) gives every node the patience of a large burst. With a silence of 1.4 s allowed, 25 of the first 3,047
seeds broke a promise under one fault, though every run on real processes had passed that way:

- The same helper held a block up twice, as its first choice and then as the next helper's second disk. A rank now names the helper that it left, and the
  silence allowed is shorter.
- An attempt that ended early gave IN_DOUBT if another thread had committed the block.
- A user who sent fresh values after each BUSY had each commit put off, for ever.

With those mended, 6 seeds in 20,000 still stalled for 2.0 to 2.2 s at a patience of 650 ms, on a helper that was a little slow at each stage. At 500 ms one did, for 2.03 s.

An independent check then found that one slow disk held blocks for 3 s, since copies were hedged late and small blocks moved only to idle helpers. Both rules had gone by the
declared size of the burst. They now compare the time of a copy with that of a prepare round, which has no disk in it (923f1f0), and the stall is 0.6 s.

The plain simulation found that a prepare round which outlived its offer's answer could end the transfer with a conflict that the rank never heard.

## Seen and left

With 1,024 helpers on 19 cores, a member's turn of 8 ms of CPU took up to 6 s: it waits for a core again after each answer that wakes a peer. That is where the last
IN_DOUBT comes from. `SCHED_BATCH` should stop that, and was tried three times, each with other work beside it. With 512 helpers a step took 71 s, and with 1,024 one run timed out.
In the only pair, both runs fell 48 s behind, with 4,991 IN_DOUBT under it and 12,320 without. That settles nothing.

## Wrong guesses

- That the allocator or `epoll_ctl` mattered much ([cost-of-a-message.md](cost-of-a-message.md)).
- That handovers caused the IN_DOUBT in a shrink. They caused that after a kill, and ledgers now move in a lull. In the shrink it was ranks that walked an old view,
  seven eighths of it gone, and members whose votes waited behind thousands of handshakes.
