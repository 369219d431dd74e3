# Full links

## Problem

At 3bd3f50 sends still ended IN_DOUBT with at most one faulty helper, which breaks P4. It happened in two ways:

- With 128 helpers behind each link and 80,000 ranks of 4 KB: 9,453 times in one run of the swings, and 2,015 on faster VMs.
- In the first run of the full volume, on 132 VMs: 794 times, nearly all on the slowest sending machine, which sent 59 GB to deliver 42.

A commit cannot be taken back, so the only cure is that it never meets a full link. [commits-in-a-crowd.md](commits-in-a-crowd.md) had guessed that a block's votes
filled the links. Figures here are single runs, and the VMs' speed drifted by half within an hour.

## Calls

We rebuilt the small cluster on one machine: nine network namespaces, joined by a user-space switch that carried 80,000 packets a second for each. Shaping with
`tc` did not do, since its work ran on the senders' own cores. The votes were innocent. Ranks connected, timed out and connected again at a rate that nothing
limited, and each failure also fetched a view. At 60,000 packets a second, opening 80,000 ranks never ended.

| In that model, each added to the last | IN_DOUBT on 512 helpers, and in the shrink to 64 | Stall, s |
|---|---|---|
| Fewer packets (resets, late ACKs), and a random back-off after a second hold-up | 4,662 and 13,711; 437 | 20 to 23 |
| A helper with a late prepare round withholds STAGED | 336 and 569; 273 | |
| Ranks call near their last turn, and a stricter end to that hold | 0; 0 | 12.1, 13.5 |

On 11 VMs the swings then had no IN_DOUBT, against 2,015 a few minutes before, and the shrink's stall fell from 10.7 s to 5.8. The first step rose from 3.1 s to 11.9,
because it was spread for links of 1,700 calls a second. With no such spread and only three helpers' machines, one first step in three had doubts (7). We chose 4,000.

## The shrink

With 170 helpers on a machine, 448 drainers turned their ranks away at once. Connections rose from 7,000 a second to 60,000, and the commits that had begun in the half
second before were lost among them.

| Shrink from 512 to 64 on three machines | IN_DOUBT | Stall, s | Connections |
|---|--:|--:|--:|
| At once | 112 | 12.1 | 211,000 |
| Each drainer serves on for a random 0 to 6 s | 31 | 12.2 | 130,000 |
| **Each stops granting, keeps its ranks for 0.5 to 4.5 s, and names their new helper** | 9 | 8.1 | 115,000 |

The loser was ten lines behind a switch, and was never committed. Ranks were still sent to helpers that were about to leave.

## A slow sender

See [slow-sender.md](slow-sender.md).

## What the checks found in this work

An independent check found four ways in which one faulty helper added over 2 s. The delay of a rank's next step grew with time spent at that helper, and with the sum
over blocks that had queued side by side. A retry with new values counted as a first hold-up, so the faulty helper was the second and caused a back-off. And a helper
whose link had just become slow kept its queue for too long. See [final-check.md](final-check.md). Each rule that waits needed the question: can one helper cause this?

## Wrong guesses

- That votes filled the links.
- That linear TCP timeouts helped, for the second time. Under BBR the option does nothing, so no run on the VMs had tested it. It went out in 368ff80.
- That sounding small blocks made 512 helpers slower, 15.4 s against 9.4. Without it they took 13.8 s and had 3 IN_DOUBT: the VMs had slowed.

## Seen and left

- The last run of 4 KB swings on four helpers' machines still had 81 doubts. [spread-bursts.md](spread-bursts.md) goes on from there.
- In an overload, slow helpers keep old steps while fast ones take new ones, since all queues are long. The first of three steps ended after 114 s, and all three after 125.
- On one machine, 160,000 ranks ran with a period of 36 s, not the earlier 24, because that VM was slower. Their stalls of 12 to 20 s do not compare with the earlier 9 to 12.
- A link that has carried a copy is read ahead of others. That came with the linear timeouts, stayed for every run on the VMs, and was never measured alone.
- The 50 ms floor on TCP's resend delay was never measured alone.
