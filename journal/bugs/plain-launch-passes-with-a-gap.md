# A plain launch passes though a block is never sent

**Found by** the developers, as a limit of [seats](../seats-and-facts.md). A review of the tests found that its expected failures had been deleted.

**How it shows.** Without `tidepool run`, every rank exits with 0 and a step is never published. Most of these cases print the missing block.

**Why three cases have no fix.** A rank may not wait for its peers, so it must choose its status as it exits. In each case a correct job has shown that rank, and the pool, the very same until then.

| Case | The correct job |
|---|---|
| The run is named | Another job sends the block later |
| A rank never opens the run | It is slow, and opens it later. Until then it does not even know the pool |
| A rank is killed, or calls `_exit` | It is paused or cut off |

**Forked workers are fixed.** A rank that opened the run only in its workers did not know it, and so never gave up its seat. They now leave the pool's path and the declaration in memory that the rank has mapped as the library loaded.
It has no lock and no descriptor, since a worker may be killed or close its files. A spawned worker does not inherit it, so that case is left.

**Cost.** 8 MiB of address space in each rank, of which one page is used.

**Tests.** `test_and_so_is_that_of_a_rank_that_has_gone[worker]`. `test_a_plain_launch_fails_for_a_block_that_is_never_sent` is expected to fail.
