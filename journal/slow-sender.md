# A slow sender

## Problem

One sending machine has a narrow link, and hundreds of helpers grant it blocks. Its commits must not drown among them (P4), and its stall should be near T, the time that
its link needs. The target is 1.25 T + 2 s.

## The first sounding

Each of 512 helpers grants a machine at least one block. That is 4 GB, or 19 s of a link of 0.22 GB/s. A rest long enough to prevent it would be 18 s, and would tell
a helper too late that the link was free. Ranks may not talk to each other, so they cannot share a count. They can only try the link.

| 8,000 ranks of 8 MiB on five machines, 512 helpers | One link capped, so that it needs 60 s a step | No cap: stall, and GB sent for 67 |
|---|---|---|
| No sounding | Not done after 205 s, with 159 IN_DOUBT in two steps | 55.5 s, 129 |
| An empty message, which must come within 50 ms | 162 s, with 5 in two steps | |
| A message and the first chunk, within 100 ms (chosen then) | 89 s, with none | 42.1 s, 82 |
| The same, and a block with a chunk here is never moved | | 60.2 s, 74 |

The empty message did well in simulation, whose link queues 200 ms. The capped VM dropped packets and showed little delay, so it passed when the link was full.
Keeping blocks with their first chunk saved bytes, but left the link idle while their helpers rested.

On 64 helpers' machines the sounding then blamed senders for the helpers' own links. Half of the 3 MiB blocks lost a chunk, and a step on 512 helpers took up to 23.9 s
against 14.6 on 64. Allowing for the other machines' transfers cut the waste from 16% to 2%. One straggler still took 20.9 s, going from one resting helper to the next,
so a first rest is now a quarter as long. With 5 MiB blocks, 512 helpers then took 1.6 s longer than 64.

The simulator's `--wide` plot at first guarded the absence of doubts, and hardly the stall. Its first bound on the stall was 1.25 times the link's time and 2 s, which two seeds in 16
missed. When larger blocks and a shrink were added, before it landed, the bound became twice that time and 12 s. Without sounding, all 16 seeds of its first form had doubts.

## An independent check of that bound

A model that had not written the plot checked it at ec468f2, on seeds 1 to 1,200. The wider bound had hidden a defect.

- Seeds 806, 979 and 1006 ended IN_DOUBT with no faulty helper.
- A sounding's own chunk made it late on an empty link, once T was over 13.3 s. On the 31 slowest cases the median stall was 1.80 T. Allowing the chunk 100 ms
  gave 1.36 T, but one more seed ended in doubt.
- The stall's median was 1.23 T, its 99th percentile 1.95 T and its most 2.22 T. 152 seeds were over 1.25 T + 2 s, and only one of them had a shrink.
- No promise implies that first bound. It is a fair reading of the target for intake, 80% of plain TCP.

| Planted change | Seeds of 36 over 2 T + 12 s | Over the check's bound: 1.5 T + 3 s, or 2 T + 4 s from T = 12 s |
|---|--:|--:|
| No sounding (34 also had doubts) | 0 | 15 |
| The rest after a sounding ten times as long | 4 | 15 |
| Four times; twice; 1 ms | 0; 0; 0 | 6; 2; 1 |
| The rest after a slow transfer ten times as long, or removed | 0 | 0 |

## Why commits drowned

A block of one chunk was sounded with an empty message, which takes up none of the link. Offers queued behind a chunk, reached their helpers together, and were granted
together. In seed 806, 80 ranks passed within 0.2 s, which was 3 s of the link. Putting a commit off would not help: in seed 979 the link filled just as it was sent.

So a sounding must carry a share of the bytes that it lets pass. They are the start of the first chunk, so a sounding that passes wastes nothing.

| Simulated, 48 seeds each with T of 12 to 16 s | Longest commit, ms | Commits over 0.5 s, a seed | Median stall, T | Over the target |
|---|--:|--:|--:|--:|
| Empty, or a whole chunk | 1,529 | 19.4 | 1.45 | 28 |
| 1/64 within 50 ms of the grant, then 1/8 within 100 | 1,000 | 5.9 | 1.21 | 0 |
| Empty, then 1/8, likewise | 1,003 | 5.2 | 1.17 | 1 |
| Empty, then 1/8, both within 50 ms | 689 | 0.9 | 1.33 | 9 |
| The same with 1/4 | 623 | 0.3 | 2.10 | 48 |
| The same with 1/16 and then 1/4 | 658 | 0.5 | 1.39 | 20 |
| Empty, then 1/8, with 50 ms each | 804 | 2.7 | 1.22 | 1 |
| 1/64, then 1/8, with 50 ms each | 698 | 3.9 | 1.24 | 3 |
| Empty, then 1/8, with 50 ms each and 50 ms for a MiB | 891 | 3.1 | 1.20 | 0 |
| **1/256, then 1/8, likewise** | 794 | 3.4 | 1.20 | 0 |
| 1/64, then 1/8, likewise | 887 | 3.7 | 1.26 | 0 |
| Empty, 1/64, then 1/8, likewise | 786 | 2.9 | 1.20 | 1 |

With all ranks starting in one instant, the first row had doubts in two seeds, and the last four had no commit over 0.95 s. We chose 1/256 over an empty first sounding,
because a link that drops packets shows nothing to an empty one. No rule that waits was added: both soundings count against the helper's budget.

## The waste

We rebuilt the capped VM on one machine: ranks in one network namespace, 512 helpers in another, and `tc tbf` at 0.1 GB/s with a queue of 5 ms between them.
The load was 300 blocks of 8 MiB, which is 2.5 GB, and T = 25 s. These are single runs, two to eight at a time.

| | Stall, s | GB sent |
|---|--:|--:|
| One sounding, with a whole chunk | 54.8 | 5.3 |
| 1/256, then a whole chunk | 46.8 | 4.3 |
| The same with 1/64 first; with 1/32 | 45.1; 48.4 | 4.2; 4.1 |
| The same, and a block with a chunk here is not moved for 3 s; ever; ever, with 1/64 first | 46.0; 42.0; 41.4 | 4.1; 3.2; 3.2 |
| The same with rests 2.7 times as long | 42.9 | 3.6 |
| 1/64, then 512 KiB | 39.0 | 3.5 |
| **1/256, then 256 KiB** | 35.2 | 3.2 |
| That with 1/1024 first; with 25 ms less for the second | 38.9; 35.6 | 3.6; 3.2 |
| That with rests twice as long; with no move of a block that has a chunk here | 36.7; 35.9 | 3.1; 3.2 |
| 1/256, then 128 KiB; with 30 ms less for the second | 36.0; 34.9 | 3.2; 3.2 |

Later the host took up to 60% of the machine's CPU time, and the link carried only three quarters of its rate. The chosen form then took 44 to 46 s and sent 3.5 GB.

| In that later period | Before | After |
|---|---|---|
| 670 blocks: 5.6 GB, T = 56 s | 155 saved after 121 s and 10.5 GB | 96 s, 7.8 GB |
| 300 blocks, with a queue of 150 ms | 79 s, 6.3 GB | 53 s, 3.7 GB |
| 600 blocks, no cap, 128 helpers | 2.5 and 2.6 s | 2.5 and 2.7 s |

None of these runs had an IN_DOUBT. Three smaller faults were mended too:

- The last blocks went back and forth between two resting helpers. A helper now declines a queue that ends in an offer from a machine that it rests. In 144 slow seeds the
  worst stall fell from 1.25 T + 2.0 s to 1.25 T + 0.9 s. Over TCP it made no clear difference: 44 s without, and 46 s with.
- After a void grant the rank opened a new connection, since the old transfer still held its link.
- A slow transfer that ended during a rest set a second timer, which could cut a later rest short.

## Result

Seeds 20,001 to 25,000 of `--wide`, which had no part in the tuning, had no IN_DOUBT. A commit has up to 1.9 s. A seed's longest took 0.56 s at the median, 0.88 s at the
99th percentile, and 1.20 s at most. The stall's median was 1.18 T, its 99th percentile 1.43 T and its most 1.80 T. The worst was 1.5 T + 2.0 s, so the plot's bound
is now 1.5 T + 3 s for every T.

With the link uncapped and one helper faulty, 60 seeds each stalled for at most 1.3 s (a slow link) and 1.2 s (paused), against 0.2 s with none. That was a trial, and no plot keeps it.

## Seen and left

- The target is missed in 23 of those 5,000 seeds, by up to 1.7 s, and in every capped run over TCP with 512 helpers. There 1.26 to 1.47 times the blocks' bytes were sent, and hardly a block was saved in the first 4 s.
- A late sounding's bytes are thrown away, even if the block stays with that helper.
- For blocks over 2 MiB the probe is under an eighth, so more transfers pass at once: by arithmetic 24 on a link of 0.1 GB/s, against 10 before.
- None of this has run on several machines.
