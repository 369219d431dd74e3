# A drain shuts out the block that would free a full store

**Found by** the tester of the data path.

**How it shows.** Ranks run ahead of one until the store and the staging space are full. If helpers then drain, or one is killed, the
straggler gets BUSY for good. So no step is complete, nothing can be deleted, and the drains never end. Since senders [leave more room for
repair](too-little-room-to-repair-stripes.md), one drain of eight no longer showed it, but one kill did.

**Cause.** By reading: drains and repairs may fill the staging space up to the same mark as a late step may (`helper/hold/depot.cpp`,
`helper/stage/intake.cpp`). Nothing is kept for that step alone.

**Fix.** A lane past the staging limit, which repairs and drains cannot use. See [the rule for a next step](../next-step-gets-in.md).

**Test.** `test_a_straggler_gets_into_a_full_store_while_the_pool_shrinks` in `tests/faults/test_next_step.py`, and `simulate --full-store`.
