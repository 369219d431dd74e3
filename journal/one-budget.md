# One budget for a block and a helper

## Problem

One helper on a link of 4 to 10 Mbit/s held blocks of a burst for up to 2.24 s while seven others were idle ([final-check.md](final-check.md)). A rank had a limit for silence, two
for the transfer and one for the commit. Each began afresh, and none applied to a helper that kept an offer queued and kept saying so.

The simulation had missed most of this, because its slow links only added delay. `simulate --burst` gives one link a rate and a queue that overflows. With 3 to 8 Mbit/s,
11 of its first 36 seeds failed on the old protocol (053de81), at up to 2.95 s. The first 24 now stall for at most 1.23 s.

## Choice

A helper has one budget for a block, and extends it only on evidence that other queues are long (08af318). Helpers gather the evidence, since a rank would need
a connection to ask, and that costs as much as leaving. It replaced the two transfer limits and most of the rules for a retry with other values. The source grew
by about 160 lines all the same, most of it for the evidence.

| Design | Longest stall with `--burst`, 1 to 32 Mbit/s |
|---|--:|
| Old (3cbbb61), 48 seeds | 2.70 s |
| Any request for room is evidence, 48 seeds | 1.97 s |
| Only a queue of over 0.5 s is, and it counts for 0.75 s, 96 seeds | 1.45 s |
| The commit is within the budget too, 24 seeds | 1.27 s |

With real processes, before the last row, four pools met eight slow links each. Their longest stalls fell from 1.57, 1.78, 2.24 and 0.87 s to 1.08, 1.05, 1.21 and 0.78 s.

## Large bursts

These are single runs of the swings with 80,000 ranks and 560,000 blocks, on 3cbbb61 plus the budget.

| Evidence comes from | Helpers left for their budget | Worst stall, s | IN_DOUBT |
|---|--:|--:|--:|
| Requests for room | 42,900 | 6.4 | 7 |
| Also the two helpers next in age | 3,400 | 6.6 | 13 |

After a growth from 64 helpers to 512, ranks with an old view queue at an eighth of the pool. A helper is asked by nine others, so three in ten heard of no other queue,
and their ranks left for helpers that were as busy. Helpers of one age are in the same views.

The old code was not run beside these. It had had no IN_DOUBT and about 5.3 s, so they do not show that the budget is free. A third run, at 5806b8e, had no IN_DOUBT but stalls of
up to 24 s. That commit also has the ceiling of blocks that 4fe1b72 mended, which by itself made a step five times as long.

## What failed

**Shedding the whole queue.** A helper whose queue had outlasted the others' asked as if they were idle. Over 48 seeds that left the median at 1.05 s and the longest at 1.40 s,
and without the rank's budget 18 seeds still reached 2 s. The order to move must cross the same slow link. It was removed before the commit.

## Found on the way

- A rank kept its raised patience for the next block, which could then wait 2.4 s on its first helper. The first budget ignores that.
- A half cut off driver gave a new ledger two members, itself among them. It now lets others go first (d6716db).
- Repeated refusals pushed a silent helper off a rank's list of the shunned (62152e6).
- After a power loss a block waited 11 s. We think that its second wait outlasted the 3 s for which the dark machine was shunned. A block now keeps off such machines, and
  patience goes from 2 to 4 s, not 8. This was not run on real machines again.

## One helper at two addresses

A helper that is silent at an old and a new address looked like two, so the rank took the pool for overloaded and waited 2 s more. Two crowded seeds in 100,000 stalled
for 2.28 and 2.53 s. Less patience with a second silent helper would mend it, and is what made large bursts collapse ([cost-of-waiting.md](cost-of-waiting.md)).

The rank's own view cannot tell the two cases apart, so it asks a third helper (766d7f8), and a helper's entry in etcd keeps its last four addresses. The question waits 0.25 s,
by when most blocks are staged, and a rank that several helpers have held up opens no connection for it. An open has no view to ask in, so its third call now comes within 1.8 s.
`simulate --moved` aims at this case. Its first 5,000 seeds pass, but narrowly: the longest stall is 1.95 s.

[slow-link-in-a-long-burst.md](slow-link-in-a-long-burst.md) has what the budget did not cover.
