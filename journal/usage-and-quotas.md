# Usage and quotas

One user filled a store in seconds, and nobody could say who had what. Quotas need a figure for each user that is right after `rm`, for packs of steps that never complete, for old stores and after a lost etcd.

## Where the figure comes from

| Option | Outcome |
|---|---|
| Counters in etcd or the ledger | Not built. `rm` works without the pool, old stores have no counters, and each crash between a write and its count drifts for good |
| A running total in each manifest | Not built. It misses unpublished packs, which is how a run with a gap fills a store |
| List everything each time | Exact, but one request for each step |
| Listings, and remember published steps | Chosen. The tests compare it with the disk to the byte |

A step is remembered under its manifest's size, which a deletion sets to zero. So nothing that writes or deletes needs a hook, and the tally is only a cache. Surplus packs go up to 30 s after
publishing, so a step is settled after 60 s at one size.

## Stopping in time

A measurement each second lets a writer overshoot by a second of the pool's speed, and by all that is staged. So helpers report what they take, to one of them, which bounds the sum by stored plus held at each measurement. That removes resends.

The first rule let each helper take half the room divided by the helpers before it reported again. I expected that never to overshoot. With 1,024 helpers taking turns it did by 7%, since each answer ignored those still outstanding.
Subtracting them brings it within two pieces a helper, for 10.4 reports from each in all.

At first a send never waited for the accountant, which kept one more helper out of the stall. But beside a silent accountant each helper then took all that was left: with five, a quota of 30 blocks took up to 96.
Now each stops at its own part until it hears again. With 67 MB of a 70 MB quota on seven helpers, the longest step took 0.05 s, 1.07 s with the accountant killed, 1.21 s with it paused, and 1.68 s with the store down too (one run each).
No send waits for the store. A helper asks as soon as it first hears of a user's run, which usually comes before the first block.

Refusing a straggler would leave a user whose quota is filled by later steps with nothing to delete. So the step that packs wait behind passes, as it does full staging space.

## Sharing a machine's link by users, tried and left out

Uplinks posted how much they had lately sent in a segment of shared memory, and on a full link the user who had sent more yielded, for at most half of the time. In one run each on busy cores, a rival then added 0.18 s and not 0.45, and 0.22 s and not 1.08 with 16 jobs.
But the user with one job got 38 to 48% of the blocks, and 4 of 12 runs fell under the 40% that the test asks for. Every local account could also write the segment, and so slow others' jobs. It is not in the tree.
