# A declaration without a pointer got a ledger

**Found** by the simulation, in 1 of 2,000 `--whole` seeds, as `epoch_has_one_successor`. A helper had created a new run's pointer, and the store lost power before that was durable. The next opener declared the name again, under another uid. A late request then named the first uid, and a helper gave that declaration a ledger too.

No chain forked, since each uid has its own. But the pool would have saved blocks for a run that no name leads to. A rank is told a uid only once its pointer is durable, so it takes a client that has read the uid from the store, as the simulation's faulty ones do.

**Cause.** Opening by name makes the pointer durable. Opening by uid read only the declaration.

**Fix.** Before a run that was asked for by its uid gets its first ledger, the helper checks that the name stands for it, and syncs the pointer. If the name has no run so far, the answer is not final, since the opener may be about to create the pointer.

**Test.** `RunNames.ADeclarationIsConfirmedOnlyByItsOwnPointer`.

**Cost.** A look at the pointers and a sync, only for a run that has never had a ledger and is not opened by name.
