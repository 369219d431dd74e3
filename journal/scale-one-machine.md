# Swings on one machine

These are the runs of version 0.1.0, with ranks and helpers on the same cores. [cost-of-waiting.md](cost-of-waiting.md) tells what came of them, and
[scale-with-turns.md](scale-with-turns.md) has the final figures.

## 80,000 ranks, period 12 s

5c8f0b4 and 3ae47d5 ran in turn on an idle 32-core VM, both under 3ae47d5's `tools/swings.py`.

| Program | Worst stall in steps 0 to 6, s | BUSY, millions | IN_DOUBT | Slowest answer, s | Answers over 2 s |
|---|---|--:|--:|--:|--:|
| 5c8f0b4 | Stopped at its limit of 115 s, while deleting its folder | | | | |
| 5c8f0b4 | 5.4, 9.3, 11.2, 10.3, 9.7, 6.4, 7.5 | 1.52 | 18,608 | 4.93 | 232,785 |
| 5c8f0b4 | 6.1, 7.3, 9.5, 10.3, 6.5, 6.4, 7.4 | 1.40 | 19,340 | 4.49 | 165,458 |
| 3ae47d5 | 8.1, 20.8, 34.2, 22.9, 11.0, 9.5, 8.3 | 1.97 | 3,406 | 7.57 | 277,170 |
| 3ae47d5 | 7.2, 11.6, 22.6, 10.8, 9.2, 8.0, 7.4 | 1.84 | 3,297 | 6.71 | 201,317 |
| 3ae47d5 | 6.7, 11.9, 23.5, 11.9, 11.9, 11.6, 9.4 | 2.21 | 10,742 | 4.95 | 166,752 |

Every run that reported saved all 560,000 blocks and broke only P4 and P6. We had expected 5c8f0b4 to collapse. It has two to six
times the IN_DOUBT, but **half the stall or less while the pool grows to 512**. We have not found which change costs that.

The script had a fault of its own. To aim a strike it read the whole record once for each earlier step, so the kill that was meant
for 38 s came at 51 to 55 s, and the pause at 87 to 94 s, after the last burst. It now times the first burst only.

## Why answers are late

The kernel's scheduler statistics, at c82ef03: while 512 helpers took bursts, a helper's main thread waited for a core for 55 to 85%
of the time, and a process of 2,500 ranks for about 70%. A profile was flat, with no function over 6%. A rank that waits for a core
cannot answer on time, and helpers that all wait are more than one fault.

That run shared the machine with a build, a profiler and, for some seconds, a second pool. From step 2 it saved 4,500 blocks a
second where 6,700 were due, with 5.0 million retries in all. Every block was saved by 117 s, but only 177 of 280 steps were visible at
133 s, with every core still busy in the helpers. It was stopped at its time limit, unverified. What they were busy with is not known.

**Tried: more CPU for the ranks.** Linux shares cores between sessions first, and the generator is one session. With `setsid()` in
each of its processes, the ranks' wait fell to about 40%, but the pool collapsed while growing to 512: about 10,000 blocks saved in 40 s,
against 3.3 million retries. The run was stopped and the line dropped. So retries cost a starved pool enough to keep it starved, and
ranks that back off after repeated silence are the next thing to try.

## Other runs, at c82ef03

Each began with 87 to 94% of the cores idle.

| Run | Result |
|---|---|
| Swings with 10,000 ranks, period 10 s | Every promise kept. Worst stalls of 0.58, 1.44, 1.88, 1.35, 0.96, 1.51 and 0.70 s. Both faults fell in their bursts |
| etcd's CPU in 24 s on one pool of 64, for 2,000 ranks and then 80,000 | 8.6 and 13.1 s, of which 5.8 and 9.1 s before the first burst. Forty times the ranks cost half as much again; the second run also had twice the runs in etcd, and busy cores |
| One new helper, three times | `scale` returned in 0.13 to 0.14 s; first pack after 0.52, 0.47 and 0.42 s |
| `bench/faults/stall.py --repeats 3` | Passed. Median worst stall: no fault 0.134 s; member killed 0.147, paused 0.293; holder killed 0.144, paused 0.292 |
| 160,000 ranks on 1,024 helpers, period 30 s, no fault | `up` took 17 s, and the idle pool 2.1 cores, 1.6 of them etcd's. Then it collapsed: 498 blocks saved in 80 s, with 60,000 retries a second. Stopped at its time limit, unverified, with no count of descriptors. It looks like the collapse above, but was not profiled |

A last run of the swings with 80,000 ranks had the mended aim, but began with every core busy with other work. It collapsed too: after
127 s it had saved 203,761 of 560,000 blocks, with 5.9 million retries, and the shrink begun at 60 s had not ended. It was stopped unverified.
