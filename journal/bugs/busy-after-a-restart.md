# BUSY for a block that another process has saved

**Found** by comparing the manual's pages. One said that BUSY means that the block is not saved, and another that a different process may have saved it.

**The second is right, and no fix is possible.** Take a new process that sends a block while no helper answers. In one history an earlier process has saved that block, and in another none has. The new process sees the same in both,
so it answers the same. If BUSY had to mean that nobody has saved the block, it would have to answer IN_DOUBT in both. Every first send in an outage would then be neither acknowledged nor refused.
Asking the ledger before each BUSY fails in the same outage, and adds work to a pool that is refusing it.

**So BUSY speaks for one connection:** none of its sends has saved the block, or will. A retry is safe. It is SAVED if the values are those that were saved before, and a conflict if not. The manual and the header now say so.

**Test.** `test_busy_does_not_unsay_what_another_connection_has_saved`.
