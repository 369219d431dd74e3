# A commit ended in doubt on a full link

This is fixed in part.

**Found** by CI at 9c6e343: seed 20 of `simulate --wide-private` failed `one_fault_leaves_no_doubt`. The plot's 120 seeds had passed at 02c75d5, and this seed passes at 4e36b4e without the change in `commit-waited-twice-for-one-helper.md`.
Which commit made the difference, and whether by more than drawing the seed anew, is not known.

**How it showed.** 320 private uplinks filled one narrow link, and most of the pool began to drain. A rank sent its commit to another helper every 50 ms, and none answered.
The rank heard IN_DOUBT, and sent the block again.

**Cause,** read from the trace. The ranks' first parts alone, 128 KiB each, are about 7 s of that link. The commit left 0.6 s into its call and 0.1 s before the drain began, after a prepare of 0.13 s.
Only then did the link's queue overflow. No helper answered any of 26 copies of the commit in the 1.3 s that were left, and from then on the whole machine got one block saved.

**Why it is not refused beforehand.** When the commit left, the link had just carried the block and its prepare in good time. Such a rank is cut off during its commit, by its neighbours, and neither SAVED nor BUSY is known to be true.
Putting off every commit that is staged after 0.5 s would only give it 1.9 s of a jam that lasts longer, and costs each rank that changes its bytes an attempt. A real fix is for private uplinks to begin with parts of 4 KiB,
which would slow every first block on a sound link. A shared uplink, which is the default, has one window for the machine and does not overfill the link.

**Test.** `simulate --wide-private --first 20` shows it at 78e7255. A later change to commits drew the seeds anew, and the first 520 then passed. That was no fix: at 81d3f0b seed 44 shows the same, with a commit that left 0.06 s before the drain
and 20 copies of it unanswered. That seed too was drawn anew by other fixes.
So `simulate --jam` now aims at the case, and about half of its seeds showed it.

**Parts of 4 KiB were then tried,** for a copy that begins while its uplink's window is at its floor.

| It begins with small parts | `--jam` seeds in doubt |
|---|---|
| Never | 7 of 12 |
| If its credit took over 150 ms | 6 of 48 |
| If its credit took over 50 ms | 2 of 48 |
| Always | 0 of 48 |

The last was not kept. In a form that went back to large parts once they had grown to a chunk, one faulty helper added over 2 s in 4 of 120 `--hog` seeds and 1 of 120 `--long-queue` seeds. Why was not traced.

**Fix.** A private uplink begins with a part of 4 KiB, and reaches a chunk in three round trips. If the kernel has had no acknowledgement for a part in 100 ms, the copy goes to another helper.
After f + 1 such helpers the queue is the sender's own. Parts then grow by 256 bytes a round trip, and are halved after 200 ms. Each further rule answers a trial that failed:

| Trial | Outcome | Rule |
|---|---|---|
| Distance from the quickest offer | 5 of 16 seeds in doubt, since offers were already in the queue | It is that of the quickest call ever |
| Any part of over 150 ms ends the start, as a sign of busy processes | Ranks that opened their run in the jam went to whole chunks | Distance is added to that limit |
| Small parts that crawl are taken back | 35 MB of 105 were sent again, and 20 MB without it | Only if two pings to another helper are quick |
| Parts never shrink | Worst stall of 16 seeds 22.4 s, against 20.6 | They are halved |
| The start always runs to its end | A helper with 74 ms of delay made it last 0.7 s, and seed 24 of `--hog` failed | A quick ping ends it |

**Tests.** Before, 13 of 34 `--jam` seeds failed, and the worst stall was 27.7 s. Afterwards it was about 21 s, and none of 48 failed, but 1 of 20 once they were drawn anew.
`simulation.slow_start` allows no doubt in its 20 seeds, and has the bound on the stall that `--wide` has. `SlowStart` has the rules.

**Cost.** A private uplink's block of over 8 KiB takes up to four round trips more after a pause. A standing queue of 100 ms from other traffic now slows it a lot.

**Left.** With the jam's blocks replaced, on its link of 52 Mbit/s:

| Ranks, which compress | Seeds of 16 in doubt, before | After |
|---|--:|--:|
| 128 of 400 KB | 2 | 1 |
| 533 of 96 KB | 16 | 9 |

In the second row the parts of 4 KiB alone are three times the link's queue. Beginning with 1 KiB changed neither row, so that is not the whole cause. Blocks of up to 8 KiB still go at once.
Later changes left 2 of 12 in that row. With twice the ranks it is `--dense-jam`, which `simulation.jam` expects to fail. In the one `--jam` seed that was traced, 475 fetches of the view began within 50 ms of the drain, just as the commit left. Spreading those is the next thing to try.

**Senders that had met the queue filled it again.** When it emptied they all found the link free at once, and their parts grew fourfold together. Those now grow twofold. Seeds of `--jam` in doubt went from 2 of 48 to 1 of 100, which is too few to be sure of.
Twofold growth for all gave none of 100, but costs every first block two more round trips. `--dense-jam` still has 3 to 12 doubts in a seed.
