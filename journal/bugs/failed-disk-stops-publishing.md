# A helper with a failed disk stops publishing

**Found by** the tester of the data path.

**How it shows.** Five helpers hold 56 steps of 25 blocks of 512 KiB, each of which lacks one. The disk of a helper that is in no ledger
begins to give EIO, and the missing blocks come. Publishing stops at a step that this helper cannot read, and `status` shows no problem for
it. Killing the helper publishes everything.

**Cause.** `helper/hold/write_back.cpp` counts a pack of which no record loads as a success. With several such steps in turn,
the flush's time limit is renewed for ever, so no other holder is asked.

**Fix.** A holder refuses a flush as soon as all that it still owes has failed to load. The assembler then asks the other holders. See
[turns](../turns.md).

**Test.** `test_a_holder_whose_disk_breaks_under_a_backlog_holds_nothing_up` in `tests/faults/test_unable_helpers.py`. Without the fix it
fails every time, but in only some runs because publishing stops.

**Cost.** None.
