# A plain launch passes though a block is never sent

**Found by** the developers, as a limit of [seats](../seats-and-facts.md). A review of the tests found that its expected failures had been deleted.

**How it shows.** Without `tidepool run`, every rank exits with 0 and a step is never published. Most of these cases print the missing block.

**Why three cases have no fix.** A rank may not wait for its peers, so it must choose its status as it exits. In each case a correct job has shown that rank, and the pool, the very same until then.

| Case | The correct job |
|---|---|
| The run is named | Another job sends the block later |
| A rank never opens the run | It is slow, and opens it later. Until then it does not even know the pool |
| A rank is killed, or calls `_exit` | It is paused or cut off |

**Workers.** A rank that opens the run only in its workers could give up its seat as it exits, if it knew the run. It does not: the pool's file and the declaration are in the workers' memory.
Passing them back needs a channel that also reaches spawned workers, and an exit handler in a process that has never called the library. That has not been built.

**Test.** `test_a_plain_launch_fails_for_a_block_that_is_never_sent` is expected to fail.
