# A helper that could not reach the store kept its parity to itself

**Found** by an independent test of disks and repair. One helper's mount failed and another lost its disk. The step waited for as long as the mount was broken, and the first helper could not drain.

**Cause.** Only the parity's holder rebuilt, the siblings were in the store, and a drainer passed on records but not stripes.

**Fix.** The [second holder of a stuck stripe](parity-had-one-copy-in-an-outage.md) rebuilds the record. A drainer passes a stuck stripe on to two helpers, and drops it when both have synced it.

**Test.** `AHolderThatCannotReachTheStoreHandsItsStripeOnAndDrains` in `tests/publish/repair_test.cpp`.

**What is left.** If the second holder cannot reach the store either, the step waits until one of them can, or is drained.

**Cost.** None without a fault.
