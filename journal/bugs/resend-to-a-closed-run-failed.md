# A saved block was reported as failed once its run had closed

**Found** by two independent tests. A block that was sent again after `finish` got `Closed`. So did the library's own retry after IN_DOUBT, when that very commit had completed the run, and a correct job failed.

**Cause.** A retry stages the block again, and a closed run refuses every offer. The rank took that as the answer. The same connection also refused every block after its own `finish`.

**Fix.** After that refusal the rank sends a commit with no binding, which only asks. The helper answers from the ledger, its snapshot or the manifest. A block that is in none is `Closed`, but only once
the ledger is parked, since until then a commit under way may save it. After `finish`, a connection refuses only later steps.

**Test.** `tests/writer/test_finish.py::test_a_saved_block_is_saved_whenever_it_is_sent_again`, after `finish` and after `tidepool close`. Both fail on 598ee29.

**Cost.** A new block for a closed run takes one more call to refuse, and is BUSY while the store is down.
