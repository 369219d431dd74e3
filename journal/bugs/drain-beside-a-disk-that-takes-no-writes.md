# A drain waits beside a disk that takes no writes

This is not fixed, and no fix has been tried.

**Found** by a tester, who saw such a drain take 52 s once.

**How it shows.** In a pool of three with an open run, one helper's disk is read-only or its syncs hang. Another gets SIGTERM, and after 70 s still logs that it has ledgers to hand over.

**Cause,** not traced. Two helpers seem to stay, which is enough for a ledger, so it is probably not parked. But only one of them can sync its copy.

**Test.** `test_a_pool_of_three_drains_beside_a_disk_that_takes_no_writes` is expected to fail.
