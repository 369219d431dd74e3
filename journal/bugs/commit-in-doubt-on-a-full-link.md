# A commit ended in doubt on a full link

This is not fixed.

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
So `simulate --jam` now aims at the case, and about half of its seeds show it. CI expects some of 20 to fail by that check alone, after all other checks and within a ceiling. All 120 `--wide-private` seeds must pass.

**Parts of 4 KiB were then tried,** for a copy that begins while its uplink's window is at its floor.

| It begins with small parts | `--jam` seeds in doubt |
|---|---|
| Never | 7 of 12 |
| If its credit took over 150 ms | 6 of 48 |
| If its credit took over 50 ms | 2 of 48 |
| Always | 0 of 48 |

The last was not kept. In a form that went back to large parts once they had grown to a chunk, one faulty helper added over 2 s in 4 of 120 `--hog` seeds and 1 of 120 `--long-queue` seeds. Why was not traced.
The next thing to try is that rule for private uplinks alone.
