# Commits in a crowd

## Problem

At f4dfb3d a few sends of each large run ended IN_DOUBT with at most one faulty helper, which breaks P4. A rank that has sent its commit and hears
nothing cannot know, so no protocol removes that answer. The pool can only keep a commit's path short: rank, helper, two members, their disks, and back.
We logged what each slow commit waited for, on one machine and on 21 ([several-machines.md](several-machines.md)), and found five causes.

Figures are single runs with extra logging, on one 32-core VM unless they say otherwise. *Steady* is 160,000 ranks of 4 KB on 1,024 helpers, and *swings* is
80,000 on 64 to 512. IN_DOUBT is too rare to steer by, so we counted commits that took over 1 s.

| Cause | How we knew | Cure |
|---|---|---|
| A vote waited out a helper's whole turn | After a growth, old views send every rank to the 64 old helpers, which also hold the ledgers. One turn served 1,299 sockets in 3.9 s, with 0.17 s of CPU | Short turns, and priority for commits and votes (10adbb8) |
| Patience fell from 500 ms to 200 in a growth | Commits began with 0.8 s left. A rank multiplied the new pool's blocks for each helper by its old view's size | The answer carries both (1ca5659) |
| Every rank called at once | On the VMs, links dropped 3% of all packets, nearly all in a burst's first seconds | Ranks spread their first calls (b8260b6, 053de81) |
| Each helper took its machine for its own | 64 helpers each doubled to 32 blocks before any saw a delay: up to 1 GB granted into a link of 0.5 GB/s | One ceiling for a machine (1231d76), and waves (4fe1b72) |
| Each helper granted a slow machine one block | 511 blocks were a second of its link. Its ranks left helpers as slow, and sent again | Rests for that machine (c403efb) |

One failed commit also gave about seven IN_DOUBT, since the retry queued behind everyone to stage a block that was saved already. It now sends the commit once
more (a281b3b). At first any helper could take that second commit. An independent check destroyed both holders between the two, and got SAVED for a block with no copy. Now only a holder takes it.

## How many blocks in hand

| Design, steady | Stall, s | Commits over 1 s, a step | IN_DOUBT |
|---|---|--:|--:|
| f4dfb3d: 1 to 32 by the prepare round | 9.9 to 11.1 | 300 | 0 in this run, 6 in the one before |
| With priority and spread calls (b8260b6) | 9.5 to 12.2 | 2,080 | 69 |
| Always 40 | No step ended in 68 s | 108,000 | 2.3 million |
| Gentle growth, and a rest below one block (b23363f) | 38 to 63 | 21 | 0 |
| A ceiling of 2 (1231d76) | No step ended in 68 s | 139 | 148 |
| Waves of 40, with an average of 2 | 12.0 to 14.8 | 1,180 | 106 |
| **Waves of 20, with an average of 2** | 12.7 to 13.2 | 31 | 0 |

A low limit keeps commits quick, but leaves a small block nothing to share a sync or a message with: it then cost about 3 ms of CPU instead of 1. A high limit
swamps the members, which are a few processes with a fair share of the cores and all of the votes. Waves have the batches of one and the average of the other.
The rest grows with the time that a wave took, so it needs no signal of its own.

Spread calls alone made things worse, here and on the VMs (70 failed commits against 10). The flood had slowed the first rounds, and so kept the limits low.

## Binding helpers to cores

Linux had 200 helpers queued on some cores and none on others. Binding each to a core, in turn, cut the steady run's commits over 1 s from 300 a step to 3.
So we built it (0df3f62). In the swings it lost: 299 such commits against 40, 2 IN_DOUBT against none, and 9.1 s against 6.1 in the shrink. We think that bound
drainers cannot use the cores that others have left. It went out again in 6a2db1a.

## A slow sender

Twice a VM's host slowed one sender to half speed, and with 512 helpers its stall was 77 and 89 s instead of about 35. On one machine, with 8,000 ranks of 512 KiB behind a
link capped at 0.1 GB/s and 256 helpers, the run was stopped unfinished at 100 s. With rests it took 46.8 s, with no IN_DOUBT. The link alone needs 42 s.
Pools of up to 64 do not rest, since a lone slow link would then stand idle.

## A shrink

With 80,000 ranks on 11 VMs, a shrink from 512 helpers to 64 cost 768,000 connections and 1,318 IN_DOUBT. Seven eighths of an old view are gone. A rank asked the way only
once, and never after a silence, so each late answer sent it through its old view again, which made more answers late. It now asks for each next helper (64ac047).
That cut the connections to 600,000 and the median stall from 46 s to 34, but not the IN_DOUBT (1,352), so it was not the main cause.
The first form of that had no pause between refusals, since being told the way counted as an answer; one simulated seed took 45 s instead of 0.03.

Drainers of a crowded machine also spread their packs (b5a0332), since 56 behind one link had dropped 522,000 packets. **No run shows that it helps.** Over 6 s the
drain took 19.96 s instead of 12.9, in a run that a slow sender spoiled, so we cut it to 4 s (47046d3). On the 11 VMs the drains then took 24.1 and 20.2 s.

## Two smaller rules

In a blackout each sender made 23,000 refused connections a second, and 21 answers took up to 2.05 s. Ranks of a large burst now pause after 12 failures, not 48 (a5debe4).
The next blackout's slowest answer was 1.90 s, but with 32,000 ranks instead of 80,000.

A block that was retried with new values once waited 2.36 s behind one slow disk. New values now leave a helper that has used most of its budget (f83df11).
Leaving it always broke P6 in 1 of 10,000 crowded seeds, by shunning a quick helper in a tiny pool. The wait has not recurred, but it was seen only once.

## The price

In the swings, commits over 0.5 s fell from 4,564 to about 530, but stalls rose: a first step from 2.0 s to 4.1 or 4.5, and a growth from 5.9 s to 9.1 or 9.9.
Ranks that drew their own delays also broke up their groups, whose blocks share messages. With one draw for a group, a steady step on 64 helpers took 2.8 to 3.3 s instead of 3.1 to 3.7; f4dfb3d took 2.6 to 2.8. On the VMs, where links set the pace, the stall with 512 helpers fell
from 21 to 23 s to 18 or 19. At first every run's first step was put off while large runs were open. An independent check saw a run of 32 ranks wait 3 s on an idle pool, so now only large runs that start together are.
We took the promise over the stall of 4 KB blocks. [scale-with-turns.md](scale-with-turns.md) has the final runs.

## Seen and left

On those 11 VMs, 128 helpers share each link, and 4 KB blocks gave 9,453 IN_DOUBT in one run of the swings. The links were full of packets, at a tenth of their bytes.
The ceiling counts bytes, and lets such a machine keep 1,400 blocks in hand, each with about 25 messages; the limit cannot fall below one block for each helper.
That explanation turned out to be wrong: see [full-links.md](full-links.md).

## Wrong guesses

- That `SCHED_BATCH` would stop members losing their core. On a quiet machine it gave ten times the slow commits. A time slice of 0.5 ms made steps last 23 to 45 s.
- That TCP's doubling of its timer lost the commits. Linear timeouts (b8260b6) saved none on the VMs, and went out in ff7ba89.
- That handovers caused the doubts in a shrink. Only four ledgers moved, seconds later.
- That waiting ranks were still the load. They caused 3 of a block's 25 messages.
- For one run, that syncs took seconds. All processes were appending their timings to one file, and waited for its lock.
