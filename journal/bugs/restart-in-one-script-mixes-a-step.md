# Restart in one script mixes a step

**Found by** a tester of open leads.

**How it shows.** A script that restarts its solver under one `tidepool run` publishes a step with blocks of both attempts. A `tidepool run` for each attempt avoids it.

**Cause.** All processes of the command get one run.

**No fix keeps what `tidepool run` promises,** which is that any of its processes may send any block, in any order. Take two scripts, each of which runs one command and then another:

| | First process | Second process |
|---|---|---|
| Correct | Sends block 0, and exits with 0 | Sends block 1 |
| Restart | Is rank 0 of an attempt whose rank 1 never opens the run. Sends block 0, and exits with 0 | Is rank 1 of the next attempt, and ahead of its rank 0. Sends block 1 |

The pool and the command see the same calls, processes and statuses. The step must be published in the first, before the second's conflict arrives. These were weighed for the cases that do differ:

| Rule | Why not |
|---|---|
| Hold a step after a conflict | It comes too late half the time, and lets one wrong resend keep saved blocks from being published |
| A new run, or a refusal, once a writer has died with a step open | A writer that ends by `_exit`, or a task that is tried again, looks the same. On another machine a dead writer looks like a slow one |
| A step belongs to one launch | Two `srun`s of one script may share a step |
| Publish only when the job has ended | Nothing could be read while it runs |

A trial confirmed the order. With the second attempt's rank 1 first, the mixed step's manifest was there before its rank 0 had started, and until then the job had been the correct script, call for call.

`test_a_script_that_restarts_its_solver_mixes_no_step` is expected to fail.
