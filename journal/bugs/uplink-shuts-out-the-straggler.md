# A shared uplink shuts out the block that would free a full store

**Found by** the tester of users and quotas.

**How it shows.** Fast ranks fill the store and the staging space. The pool would take a late rank's block, but that never leaves their
shared uplink. So nothing is published, and there is nothing to delete. With a private uplink it gets in.

**Cause.** By reading: a refused piece of a later step keeps `Placer::wants` false for its run, and such blocks fill the memory that
`Waitlist::fetch_ahead` needs for the late one.

**Not fixed.** No fix has been tried.

**Test.** `test_a_straggler_gets_into_a_full_store_through_the_uplink_of_its_peers` in `tests/open_bugs/test_room.py` is expected to fail.
