# Features of a long row of blocks took quadratic time

**Found** by an independent test of access and limits. A step of 2 by 125,000 blocks kept the analysis thread of every helper busy, and another user's step waited behind it.

**Causes.** The stitcher indexed open faces by their first row alone. A share was sized by its bytes, so it could hold any number of tiny blocks. And a share that had
timed out went on running, while the assembler started it again elsewhere.

**Fix.** `Sheet` keeps faces on shelves by size, and on each by band and column, so a search passes over only those near the face. A block counts 16 KiB towards
its share, which bounds a share at 16,384 blocks. A share is stopped when nobody waits for it, and has no time limit, so a slow one ends.

**Tests.** `Features.LongRowsOfBlocksTakeNoLongerThanShortOnes` and `Features.ACancelledShareIsNotMapped`. The first case now takes 4.4 s to analyse, on a busy machine.

**Cost.** None that was seen.
