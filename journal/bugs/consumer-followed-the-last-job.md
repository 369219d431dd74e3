# The manual's consumer followed the previous job

**How it showed.** A producer and a consumer were started by one `tidepool run`, on two days. Tuesday's consumer was ready first, read Monday's finished run, and exited with 0.

**Cause.** `wait(name)` gave the newest run as soon as there was any.

**Fix.** A reader that is part of a job waits for that job's run. It knows that by its name, or by a note that the job's writers leave in the run: an empty file with the key of their `tidepool run`, or of their batch job. C, C++ and Fortran have the same wait.

A first fix went by the notes in the folder of `tidepool run`, and in a batch job by runs' names and times. Those notes reach only one machine, and `--exec` has none, so a consumer waited in vain for a run that its producer had named.
And of two batch jobs at once whose runs' names showed neither, a consumer took the newer run.

| Rejected | Why |
|---|---|
| Take only a run that begins after the consumer | The producer may be first. |
| Take another batch job's run while it is open, so that a consumer may have a job to itself | This was built first. A job that was killed a moment ago looks the same, and was followed for ever. |
| With `TIDEPOOL_RUN`, also take a run that began after the reader | This too. In a sweep it took a neighbour's run. |
| Never take a finished run | A quick producer may have finished, and a program in no job follows finished runs on purpose. |
| The job's key in the declaration | A second job may go on with a named run. |
| `open` waits for the note | It would add a write of the store to the first stall. A rank sends it in the background, and `close` waits for it until 3 s after the `open`. |
| The same rule for ADIOS2 readers | As with BP5, a job that opens a file for reading wants the one that is there, such as an earlier job's checkpoint. |

## Still open

A rank that Open MPI starts by `ssh` lacks the batch job's variables. If all ranks do, the run gets no note, and the job's consumer waits in vain.
To take a run that has no note would take a neighbour's, whose note may still be on its way (`test_a_batch_consumer_finds_a_run_whose_ranks_were_all_started_by_ssh`).

## What has no fix

Two processes that share no job. Take two scripts, after Monday's run has finished:

| Script | The right answer |
|---|---|
| `./consumer` | Monday's run. The manual has always let `wait` give a finished run, as for a quick producer, or for a run of windows that is read afterwards |
| `./consumer & sleep 60; ./producer` | Tuesday's run |

For a minute the consumer sees the same store, variables and processes in both. The delay can be any. So to wait for good or to refuse breaks the first, and to answer is wrong in the second.

A second reader found no fault in that, but a safer default. The plainest script, `./consumer & ./producer`, has next to no delay, and a short wait breaks nothing.
So if the newest run began before the consumer and is not open, the wait goes on until 5 s after the consumer began, or until its timeout. It then gives that run, and names it on standard error, with the remedy.
That costs the first script up to 5 s, once, which `any_job` or `results[name]` avoids. A longer wait would save more slow producers and cost every such script more.

| Tried against that | Why it fails |
|---|---|
| Take a common parent or session for the job, and only runs that began since | A script that only reads yesterday's run would wait for ever, and one that starts its producer later looks the same. |
| Look for a living producer among the machine's processes | It may be on another machine, or not yet started. |

**Tests.** `tests/reader/test_consumers.py` and `Interface.AWaitForARunIsForThatOfTheReadersJob`.
