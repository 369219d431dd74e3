# A resend to a published step needed the store

**Found** by an independent test of the whole product: while the store was slow, such a send ended IN_DOUBT. Reading the code showed a second case. A rank misses the answer to its commit, the step is published and deleted, and the retry gets a conflict for a block that was saved.

**Cause.** Members drop a step's votes when it is published, and only the manifest had its digests.

**Fix.** The assembler sends the digests with its notice. Each helper remembers the last 262,144 or so, of all runs together, and a helper that gets such a commit asks the members before the store.

**What lost.** Answering BUSY, which promises that the block is not saved. Keeping each member's own votes, since a member may hold one that was never chosen.

**Test.** `test_a_resend_to_a_published_step_is_answered_while_the_store_is_slow` and `tests/faults/test_resends.py`, which fail without the fix.

**Cost.** About 20 bytes a block to each of two members, and 6 MB in a helper.

**What is left.** An older step, one of over 32,768 blocks, and one whose ledger has been parked since are known only to the store. While that is slow, BUSY would be false, and SAVED would be a guess about the bytes. So the first answer stays IN_DOUBT: no finite memory has every step of every run.

Each retry used to read the manifest again, and so was never answered while the store stayed slow. The helper that reads it now gives the digests to the members. The test is `test_its_retry_is_answered_although_the_store_stays_slow`.

**The memory outlasted a restore,** as reading the code showed. A resend to a run that was restored in place was compared with the abandoned attempt's block. A run's digests now go when it leaves the pool, and, since a tester of the fix had a member sleep through that, when a helper gets a ledger of another opening. The test is `test_a_resend_is_not_compared_with_the_abandoned_attempts_block`.
