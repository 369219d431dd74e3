# A helper whose watch lagged left its entry in etcd

**Found** by the simulation, once its operator no longer removed the entries of helpers that had drained beside a slow etcd: plain seed 2424 at ef4b6d2e, one of 5,000.

**How it showed.** A helper wrote its entry twice, drained, and ended with the entry still there. A fellow then kept a tombstone for its sake for ever.

**Cause.** A removal that loses to the helper's own write is [tried again](drained-helper-left-its-entry.md) with the revision that the watch brings. But all three tries were over in 0.9 s, whether or not the watch had brought anything.

**Fix.** If etcd has answered that the removal lost, the helper waits up to 3 s for the news before its next try.

**Test.** `Leaving.AHelperRemovesItsEntryThoughItsWatchLagsBehindItsLastWrite`. The seed proves nothing now, since its next fault kills the helper as it waits.

**Cost.** A drain takes up to 9 s longer if etcd refuses the removal and no news comes. If etcd only gives errors, the entry still stays until `forget`.
