# One failed call to the store expired the steps to keep

**Found** by the tester of windows and deletion: one 503, or one slow shard beside a rival visit, cost a run with `drop_snapshots` every checkpoint that `keep_last` had to keep.

**Cause.** The last steps were those that no mark covered, counted back from a cursor. A run of windows that failed to open moved the cursor, or marked its snapshots to stay. A listing that missed a mark while it was merged made dropped steps count.

**Fix.** `decide_thinning` counts a step only on what its own manifest and its windows show, and stops at one that is unknown. Marks never make a step count. See [deletion-on-proof](../deletion-on-proof.md).

**Test.** `Model.HoldsWhicheverCallFails` and `Model.HoldsUnderErrorsCrashesRivalsTornListingsAndLostNotes`.

**Cost.** Under `keep_last` each manifest is read once more, and the note lists the ranges that count.
