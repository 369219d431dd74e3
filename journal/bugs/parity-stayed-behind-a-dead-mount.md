# A helper that could not reach the store kept its parity to itself

**Found** by an independent test of disks and repair. One helper's mount failed and another lost its disk. The step waited for as long as the mount was broken, and the first helper could not drain.

**Cause.** Only the parity's holder rebuilt, the siblings were in the store, and a drainer passed on records but not stripes.

**Fix.** The [second holder of a stuck stripe](parity-had-one-copy-in-an-outage.md) rebuilds the record. A drainer passes a stuck stripe on to two helpers, and drops it when both have synced it.

**Test.** `AHolderThatCannotReachTheStoreHandsItsStripeOnAndDrains` in `tests/publish/`.

**If the second holder could not reach the store either,** the step still waited. Now a holder whose stripe has been broken for 5 s, and which cannot read the store, asks one helper after another whether it can,
and gives the stripe to the first (`StoreSeeker`). Copying without asking would put it on every helper during an outage. It asks one every 2 s, or every 12 s if mounts hang.
`AStripeGoesOnToAHelperThatReachesTheStore` and `AStripeThatNeedsTheStoreStaysOnTwoHelpers` show both sides.

**Cost.** None without a fault.
