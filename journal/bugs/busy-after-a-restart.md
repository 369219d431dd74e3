# BUSY for a block that another process has saved

**Found** by comparing the manual's pages. One said that BUSY means that the block is not saved, and another that a different process may have saved it.

**The second is right, and no fix is possible.** Take a new process that sends a block while no helper answers. In one history an earlier process has saved that block, and in another none has. The new process sees the same in both,
so it answers the same. If BUSY had to mean that nobody has saved the block, it would have to answer IN_DOUBT in both. Every first send in an outage would then be neither acknowledged nor refused.
Asking the ledger before each BUSY fails in the same outage, and adds work to a pool that is refusing it.

**So BUSY speaks for one connection:** none of its sends has saved the block, or will. A retry is safe. It is SAVED if the values are those that were saved before, and a conflict if not. The manual and the header now say so.

**Test.** `test_busy_does_not_unsay_what_another_connection_has_saved`.

## A pool that answers

That argument does not hold for a pool that is only full. A rank now takes the count of published steps from the answer that it gets as it joins the run, or while it is blocked. A block of such a step is compared with the published one, and needs no room.
The test is `test_a_restart_at_the_quota_is_not_told_that_a_published_block_is_busy`.

A saved block of an unpublished step can still get BUSY. Its vote alone must not give SAVED, since its copies may be lost, and sending it again is what repairs that. IN_DOUBT would be true, but would take a read of the ledger for each refusal.
`test_nor_that_a_saved_block_of_an_unpublished_step_is` is expected to fail.
