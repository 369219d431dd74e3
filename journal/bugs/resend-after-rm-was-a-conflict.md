# The same values were a conflict after `rm --before`

**Found** by the tester of the ledger: a job that repeated a deleted step after a restart of the pool died.

**Cause.** Only the pool's own deletion kept the step's digests.

**Fix.** Writing tombstones keeps them, for both.

**Test.** `test_a_seat_is_found_after_its_steps_are_deleted`, which had expected the conflict. It still does for a step whose digests are missing.

**Cost.** `rm --before` reads each step's manifest, and writes a file for it.

## In a full store

**Found** by the tester of the record. The first write of the digests failed, and the steps' files were deleted to make room. The second try needed the index that had gone with them. If the empty tombstones did fit, there was no second try.

**Fix.** The packs go first. A step keeps its manifest and its index, which answer a resend, until its digests are written.

**Test.** `test_steps_that_were_deleted_from_a_full_store_are_saved_when_sent_again`.

**Cost.** While the store takes no write, the indexes stay until the next deletion.
