# A plain launch passes though a block is never sent

**Found by** the developers, as a limit of [seats](../seats-and-facts.md). A review of the tests found that its expected failures had been deleted.

**How it shows.** Without `tidepool run`, every rank exits with 0 and a step is never published. Most of these cases print the missing block.

**Why three cases have no fix.** A rank may not wait for its peers, so it must choose its status as it exits. In each case a correct job has shown that rank, and the pool, the very same until then.

| Case | The correct job |
|---|---|
| The run is named | Another job sends the block later |
| A rank never opens the run | It is slow, and opens it later. Until then it does not even know the pool |
| A rank is killed, or calls `_exit` | It is paused or cut off |

**A fix for workers failed.** Forked workers left the run's declaration in shared memory, and the rank gave up its seat as it exited. That failed the faulty job.
But a tester's correct job got 120 too, since a worker that was forked twice outlives its rank unseen. So did a job whose workers had handled an error. A false error is worse than a missing one, so it was undone.

**Workers did not even warn,** although the manual says that a process names the block. They now do, as any rank does. A correct job's worker may so name a block that a later one sends. `test_a_rank_s_worker_names_that_block` shows it.

**Test.** `test_a_plain_launch_fails_for_a_block_that_is_never_sent` is expected to fail.

**A launch with no size** now takes it from `writers`, if each rank is the writer of its own number (`test_the_writers_of_a_launch_with_no_size_stand_for_its_ranks`). Declared blocks say nothing of the number of ranks, so there the correct job is one with a further, slow rank.
The launcher's end is the only proof in all these cases. `tidepool run` waits for it, and `tidepool check` can follow any job.

**Tried against the limit,** by a second reader, on paper. A rank could look for its peers among its launcher's children, but a peer that has yet to be started, or is on another machine, looks like one that has gone. No wrong step is published in any of these cases.
