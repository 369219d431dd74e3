# The final design on many machines

## What one machine left open

On one busy 32-core machine, at dd532224:

- `tools/swings.py --sizes 64 256 64` (80,000 ranks) lost nothing, but stalled for 3.7 to 7.8 s and had 56 IN_DOUBT. A block cost the ranks and uplinks 0.74 ms of CPU, and the pool 1.06 ms.
- With 160,120 ranks, 128 helpers saved a burst in about 6 s. As the pool grew to 1,024 helpers on 19 cores, the load average passed 7,000 and sends almost stopped. We ended the run after 160 s.

So one machine cannot tell a fault of the design from a want of cores, and it has neither real links nor room for 671 GB. Three questions need more machines:

1. Does the gain behind capped links hold on real links, with a helper killed or paused in the burst? That takes the rig: 25 VMs of 4 cores.
2. Given the CPU that they need, do 160,000 ranks on 128 to 1,024 helpers stall for at most 2 s, with no IN_DOUBT? At the costs above, a burst in 2 s takes 60 cores of senders and 85 of helpers, before the tunnels' share. We use 24 and 32 VMs.
3. What are the stall and the lag of the full load, beside the floor? To compare with the last such run it takes the same 233 VMs, once, after the rig has passed.

## A new sharded store could not be opened by a crowd

In the first run of the counts, no rank could open its run in 100 s. One shard's CPU was full, the others were half idle, and nothing was written. The next two runs, unchanged, opened in 8 s.
We first suspected the helpers' proof that they share a store, and then rivals for each run's declaration. A trace of the requests on one machine, with the first shard held to one core, showed the cause.

`init` did not mark the shards, so the first writes did, and hundreds of threads had to agree on the first shard's marker. Each loser paused for a time that it took from a *read*, but a busy server's *listings* were 20 times slower.
So losers outbid the leader before it could finish, and every new ballot made the listings slower still.

Each row is one run of 160 runs opened by 1,280 private uplinks on 128 helpers, and adds to the row above:

| | All open after, s | Requests about ballots |
|---|--:|--:|
| Before | None in 60 | |
| A loser casts no ballot while the highest one keeps changing, and one thread of a process marks | 27 | 58,000 |
| A caller that only waited removes only its own ballots | 18 | 10,000 |
| `init` and `up` mark the shards | Under 15 | 4,500 |

The first two mend any file that many callers create, and cover `init --offline`. The last removes this contest.

## The first try at the full load failed

At 81d3f0b, the host of one sending VM withheld 41% of the CPU time that it wanted, and that of one shard 52%. The floor took that sender 23 and 33 s, and the median one 3.9 and 3.0.
We had told ranks to give up after 60 s, not the default 300, and each machine had ranks of every simulation. So that machine's ranks gave up, and none of the 280 steps was ever complete.

The other senders stalled for a median of 3.9 to 5.8 s in five bursts. But nothing could be published, so all of it was stored ahead, which [needs ballast](../docs/stores.md#a-full-store). The slow shard stopped answering listings in time, and another answered writes of ballast with HTTP 500, probably because its disk of 32 GB was full.
Staging space then filled, the sixth burst stalled for 28 s, the seventh got only BUSY, and drains took over 100 s. Of 472,946 saved blocks, 80,581 were in no pack after 120 s, which `verify` counts against P1.
By design they wait on helpers while the store fails, but we gave the machines back without mending the store, so **this run does not show that they survived**. No answer was IN_DOUBT, and 2,249 were late.

That leaves question 3 open, so we try once more. The floor goes first. A sender that takes over twice its median is left out, and so is any machine with under half the median's CPU speed. Ranks keep the default time limit.

## The second try

No machine had to be left out. [scale.md](../docs/scale.md#the-full-load) has the figures. The median sender is quicker than at 2720b1d in every step, by 1.5 to 2.8 s, which is about what its fewer bytes explain.
The worst stall is not better: 13.1 s against 10.3. A different sender was slowest in nearly every step, and mostly one that its host starved. The floor, a few minutes before, had no such sender, but it needs far less CPU than the generator.
We did not separate the generator's CPU from the uplink's. The two runs were on different machines and days. This was the run at 2720b1d:

| Step | Median stall, s | Worst stall, s | Worst lag, s |
|---|--:|--:|--:|
| 64 helpers | 8.8 | 10.3 | 15.5 |
| To 256 | 6.1 | 7.4 | 14.3 |
| To 512 | 6.0 | 8.9 | 13.8 |
| One killed | 6.0 | 8.9 | 16.1 |
| Another paused for 10 s | 5.9 | 8.5 | 14.4 |
| To 64 | 8.7 | 9.2 | 10.6 |
| One machine loses power | 7.2 | 8.0 | 28.3 |
| *The floor for as many bytes (105 GB), into 64 machines* | 5.4 | 12.3 | |
| *The same into 96* | 6.7 | 15.9 | |

## The answers

1. On real links the median sender's stall is 0.76 of release 0.2.0's, against 0.63 behind capped links. The ratio rose from 7.5 to 11.3, which alone would give 0.66. One starved sender set the worst stall of both versions.
2. Given the CPU, yes, and only just: 1.96 s, and 2.14 s with two failures. The shrink is the worst step. We suspect uplinks that keep a view of which seven eighths are gone, but did not run it without `--view-delay`.
3. Both targets are missed, as above.
