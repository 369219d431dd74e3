# A launch in which only some ranks reconnect was failed if correct, and passed if wrong

**Found by** an independent test of the clients. The second half was also a lead from reading the code.

**Symptom.** Rank 0 connects for each output, and the others once. If those closed between its first two connections, they were told that the next step could not be published. And if one of them left out the last step, the job exited with 0.

**Cause.** A rank's first close counted as its last, unless some rank had come back. Then no close counted until all ranks had said that they were exiting, which those with one connection never did.

**Fix.** The roster judges each rank by itself. One that has exited will add nothing. One that has closed is done with the steps that it has begun, or, if it has come back before, with those before its latest.
Every rank of a launch says so as it exits.

**Test.** The two tests of such a launch in `tests/writer/test_unpublishable.py`, which fail without the fix.

**Cost.** Each rank of a launch makes one more connection as it exits, which takes 3 s if the pool is down.

## Why some errors come only at exit

The manual promises the error from the last rank's `close`, and none for a correct job. In these cases both cannot hold, since the two programs have made the same calls when that `close` returns.

| The wrong program | The correct one |
|---|---|
| A rank sends step 0 and closes, and its peers send steps 0 and 1 | It then connects again for step 1 |
| A rank closes its second connection in mid-step | It then sends the next field through a third |
| A thread sends half a step and closes | Another thread then connects for the other half |

An error from `close` would end the correct job under Open MPI, with its acknowledged blocks unpublished. An error at exit fails the wrong job all the same, with the same words. So it comes at exit.
All other errors still come from `close` or `finish`: a block that is missing from a step which every rank has reached, an overlap, a hole and a disputed label. A disputed label had come to be told
only once for each process. Each connection now hears of its own step's, as before.

## Workers

An independent test of the fix found the same false error for a rank that starts a worker for each output: the first worker's exit passed for the rank's. A worker now says that it is one, and no exit counts once some ranks
write through workers and others do not. `test_a_rank_that_starts_a_worker_for_each_output_gets_no_error` holds that.

The same test found that such a launch, if its last step lacks a block, gets only the line. The rank's own process never connects, so nothing says that no further worker will add to that step.
`tests/writer/test_known_limits.py` has the expected failure.
