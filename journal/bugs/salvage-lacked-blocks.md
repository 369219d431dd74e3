# A salvage could lack saved blocks

**Found** by reading the manual against the code, and by an independent test of the operator's tools. That test lost one disk and stopped the pool, and `salvage` called a block lost whose parity and siblings were all in the store.

**Cause.** Salvage read only packs. It also exited with 0 in two cases where it could not know the saved blocks: a closed run whose last snapshot was lost, and an open run that version 0.1.0 had stopped.

**Fix.** It rebuilds records from stripes. The mark of a closed run names its last snapshot. In both cases it now writes what it has, and fails.

**Tests.** `Salvage.RebuildsABlockFromItsStripe`, `TheLossOfAClosedRunsLastSnapshotLeavesItsBlocksUnconfirmed` and `test_salvage`.

**Left.** For a run that an earlier release closed, the loss of its last snapshot shows only if it has no older one.
