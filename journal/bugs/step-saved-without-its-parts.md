# A whole step was SAVED after its earlier parts were lost

**Found** by a tester of the record. Two helpers lost their disks while a step was open. Ten seconds later the pool was healthy and answered SAVED, and the run never published again.

**Cause.** A commit asks only the holders of the ending. The pool's word on the earlier parts was good at any age.

**Fix.** Before it commits an ending, the writer has a helper find each part that was last seen over 0.1 s ago. That one asks the part's holders. If none vouches for it, it looks in the store and asks every helper.
While a helper or the store cannot be asked, the step is BUSY. Once all have twice said that they lack a part, the step fails as corrupt, and can be written again.
A helper now remembers a stripe that it gave up for as long as the run is in the pool, where it was a minute, since it would otherwise vouch for that stripe's records.

A seed of `--whole` then showed two faults of that search. It waited for ever for a helper that had been forgotten, and it did not rebuild a part from a stripe in the store. Both are mended.

**Not chosen.** Keeping the parts in the writer until the step is saved, since a step may be larger than its buffer.

**Tests.** `tests/faults/test_lost_parts.py`. In the simulation, `error_is_true` allows that error only for a part whose copies were all destroyed.

**Cost.** One more round trip for a step of several parts, and a new message. If all holders of a part have restarted, or drained unseen, and the store is down, the step waits for the store.

**Left.** A holder that was seen to drain still counts for ten minutes, although its heirs may have been lost since.
