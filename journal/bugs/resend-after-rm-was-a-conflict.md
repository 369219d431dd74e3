# The same values were a conflict after `rm --before`

**Found** by the tester of the ledger: a job that repeated a deleted step after a restart of the pool died.

**Cause.** Only the pool's own deletion kept the step's digests.

**Fix.** Writing tombstones keeps them, for both.

**Test.** `test_a_seat_is_found_after_its_steps_are_deleted`, which had expected the conflict. It still does for a step whose digests are missing.

**Cost.** `rm --before` reads each step's manifest, and writes a file for it. A full store goes without.

**Still open,** found by the tester of the record. In a full store the first write of the digests fails, and the steps' files are deleted to make room. The second try needs the index that has gone with them.
So a restarted job that sends those steps again gets a false conflict. Deleting the packs first and the index last should mend it. It has no test.
