# A helper that had lost etcd kept ranks in an old view

**Found** by an independent test of the core. One helper was cut off from etcd, and the others were replaced. A running rank was then BUSY for as long as that helper lived.

**Cause.** The rank asked for a new view wherever it got an answer, which was always at that helper.

**Fix.** When a fetch has brought nothing newer, and fewer than two helpers of the view are well, the next goes to a seed, read afresh from the pool file.

**Test.** `tests/faults/test_frozen_view.py`, which fails without the fix. It cost nothing that was seen.
