# A shared uplink shuts out the block that would free a full store

**Found by** the tester of users and quotas.

**How it shows.** Fast ranks fill the store and the staging space. The pool would take a late rank's block, but that never leaves their
shared uplink. So nothing is published, and there is nothing to delete. With a private uplink it gets in.

**Cause.** By reading: a refused piece of a later step keeps `Placer::wants` false for its run, and such blocks fill the memory that
`Waitlist::fetch_ahead` needs for the late one.

**Fix.** Blocks that helpers keep refusing give up their place and their memory to an earlier step of their run, and their memory to a run that has none (`Waitlist::make_way`).

**Test.** `test_a_straggler_gets_into_a_full_store_through_the_uplink_of_its_peers` and `test_a_straggler_passes_blocks_that_a_quota_keeps_in_its_uplink` in `tests/faults/test_next_step.py`.

**Cost.** Their ranks hand those blocks over again.
