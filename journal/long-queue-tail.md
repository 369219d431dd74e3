# A slow link added just over 2 s to a long burst

This is not fixed.

**Found** by a sweep of `simulate --long-queue` at 838f1da. Seeds 98 and 118 of 120 failed `stall_is_under_two_seconds`: a stall of 13.0 s became 15.0 s, and one of 11.9 s became 14.0 s.
The same 120 seeds passed at 02c75d5. Any change to the protocol draws them anew, so it is not known whether one of the commits between made it likelier.

**Cause,** read from the traces. Both ranks had private uplinks and changed their bytes after each BUSY, so every attempt began afresh. When the queue had nearly emptied, each lost an attempt or two on the faulty helper.
In seed 98 an offer to it went unanswered and unhedged for 2 s. `Placer::late_after` had probably learnt that patience from the overload.

**Test.** Both seeds are in `tests/simulation/expected_failures.txt`, with their limits unchanged. They fail just the same without the change in `commit-waited-twice-for-one-helper.md`.

**Not tried.** An offer whose link the kernel reports as stuck could be hedged early, as one with raw blocks already is.
