# A helper with a failed disk stops publishing

**Found by** the tester of the data path.

**How it shows.** Five helpers hold 56 steps of 25 blocks of 512 KiB, each of which lacks one. The disk of a helper that is in no ledger
begins to give EIO, and the missing blocks come. Publishing stops at a step that this helper cannot read, and `status` shows no problem for
it. Killing the helper publishes everything.

**Cause.** By reading: `helper/hold/write_back.cpp` counts a pack of which no record loads as a success. With several such steps in turn,
the flush's time limit is renewed for ever, so no other holder is asked.

**Not fixed.** No fix has been tried.

**Test.** None: it shows in only some runs, so an expected failure would not be strict.
