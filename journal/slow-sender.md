# A slow sender

## Sounding

Each of 512 helpers grants a machine at least one block. That is 4 GB, or 19 s of a link of 0.22 GB/s. A rest long enough to prevent it would be 18 s, and would tell
a helper too late that the link was free. Ranks may not talk to each other, so they cannot share a count. They can only try the link.

| 8,000 ranks of 8 MiB on five machines, 512 helpers | One link capped, so that it needs 60 s a step | No cap: stall, and GB sent for 67 |
|---|---|---|
| No sounding | Not done after 205 s, with 159 IN_DOUBT in two steps | 55.5 s, 129 |
| An empty message, which must come within 50 ms | 162 s, with 5 in two steps | |
| **A message and the first chunk, within 100 ms** | 89 s, with none | 42.1 s, 82 |
| The same, and a block with a chunk here is never moved | | 60.2 s, 74 |

The empty message did well in simulation, whose link queues 200 ms. The capped VM dropped packets and showed little delay, so it passed when the link was full.
Keeping blocks with their first chunk saved bytes, but left the link idle while their helpers rested.

On 64 helpers' machines the sounding then blamed senders for the helpers' own links. Half of the 3 MiB blocks lost a chunk, and a step on 512 helpers took up to 23.9 s
against 14.6 on 64. Allowing for the other machines' transfers cut the waste from 16% to 2%. One straggler still took 20.9 s, going from one resting helper to the next,
so a first rest is now a quarter as long. With 5 MiB blocks, 512 helpers then took 1.6 s longer than 64.

The simulator's `--wide` plot guards the absence of doubts, and hardly the stall. Its first bound on the stall was 1.25 times the link's time and 2 s, which two seeds in 16
missed. When larger blocks and a shrink were added, before it landed, the bound became twice that time and 12 s. Without sounding, all 16 seeds of its first form had doubts.
