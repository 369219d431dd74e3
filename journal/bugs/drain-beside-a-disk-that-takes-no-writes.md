# A drain waits beside a disk that takes no writes

**Found** by a tester, who saw such a drain take 52 s once.

**How it shows.** In a pool of three with an open run, one helper's disk is read-only or its syncs hang. Another gets SIGTERM, and after 70 s still logs that it has ledgers to hand over.

**Cause,** by reading. A drainer parks its ledgers only if too few helpers are active, and `has_a_quorum` counts the one whose disk fails. So it keeps trying to hand over to two helpers, of which only one can sync its copy.

**Fix.** A helper says in its entry that its disk takes no votes, once two looks a second apart agree. A drainer does not count it, and parks the ledger.

**Test.** `test_a_pool_of_three_drains_beside_a_disk_that_takes_no_writes`.
