# A block with no copy left could be acknowledged

**Found** in the project's own review of the send path, and stated as a limit. Receipts stayed good for 2 s, and both holders could be lost in that time.

**Cause.** A commit asked only the ledger.

**Fix.** Once the vote is decided, the helper that commits needs one of the holders to have answered, in the incarnation of its receipt, a question of the last 100 ms, on a link that is still open. One answer serves for all blocks of that holder.
A holder that has drained counts too, or one paused helper in a resize would leave ranks in doubt. The holder of parity counts only while none of its stripes lacks two records. Otherwise the rank stays in doubt, and its retry stages the block again.

**Test.** `test_a_block_with_no_copy_left_is_not_acknowledged` in `tests/faults/test_lost_holders.py`, and `tests/publish/presence_test.cpp`.

**Cost.** A commit may take one more round trip, and a helper asks each holder up to ten times a second. Two holders that both restart during a commit now leave it in doubt.

**What is left.** Both holders can be lost after the last answer and before the rank hears SAVED. No protocol can close that gap, since any check precedes its message, and the outcome is that of [two losses just after the acknowledgement](repair-waited-for-the-lease.md).
Two narrower cases could be closed, and are not. A stripe's holder learns only after 5 s that two of its records' machines have lost power. And a holder that the committing helper has never heard of is taken to have drained or just joined.
