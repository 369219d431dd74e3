# One helper's hung mount delayed every analysed step by a minute

**Found** by an independent test of the disks: 65 s from a step's last block to its manifest, against 0.1 s.

**Cause.** A helper sent heartbeats for 60 s while its share hung in the store, and the assembler waited for as long as they came.

**Fix.** The assembler no longer takes a heartbeat for progress. When the share that it needs next has taken a second, and twice as long as any before it, a helper
of another domain races the first. The loser is cancelled, and gets no further share of that pass. This also covers a slow mount, and a thread that is busy with another run.

**Test.** `tests/faults/test_analysts.py`, with a hung and a slow mount. Without the fix its cases take 24 s, or over 60.

**Cost.** A share that really takes over a second may be mapped twice, one at a time for each pass.

**A wrong guess.** The first version raced every late share, which would have run a hanging plug-in on two helpers. The heartbeat now says when a helper waits for a plug-in.
It also chose the second helper at random. An independent test of the fix hung the mount of a whole machine, where both could be, and saw 66 s again.
