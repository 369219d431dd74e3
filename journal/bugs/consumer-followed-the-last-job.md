# The manual's consumer followed the previous job

**How it showed.** A producer and a consumer were started by one `tidepool run`, on two days. Tuesday's consumer was ready first, read Monday's finished run, and exited with 0.

**Cause.** `wait(name)` gave the newest run as soon as there was any.

**Fix.** A reader that is part of a job waits for that job's run. It knows that by its name, or by the job's notes if a program has chosen the name. C, C++ and Fortran have the same wait.

In a batch job without `tidepool run`, a name need not show its job, as with Open MPI 4 on several machines or a name that the program gives. Such a run counts if it began after the batch job did.

| Rejected | Why |
|---|---|
| Take only a run that begins after the consumer | The producer may be first. |
| Take another batch job's run while it is open, so that a consumer may have a job to itself | This was built first. A job that was killed a moment ago looks the same, and was followed for ever. |
| With `TIDEPOOL_RUN`, also take a run that began after the reader | This too. In a sweep it took a neighbour's run. |
| Never take a finished run | A quick producer may have finished, and a program in no job follows finished runs on purpose. |
| The same rule for ADIOS2 readers | As with BP5, a job that opens a file for reading wants the one that is there, such as an earlier job's checkpoint. |

**Left.** The notes reach only the machine of `tidepool run`, and `--exec` has none. A run that a program names is then not found.
And of two batch jobs at once whose runs' names show neither, a consumer takes the newer run, though each producer knows its job. For both, a fix would store the job's token with the run.

**No fix** exists for two processes that share no job. A consumer that finds a finished run sees the same store and the same environment whether or not someone is about to start a producer.

| Tried against that | Why it fails |
|---|---|
| Take a common parent or session for the job, and only runs that began since | A script that only reads yesterday's run would wait for ever, and one that starts its producer later looks the same. |
| Look for a living producer among the machine's processes | It may be on another machine, or not yet started. |

**Tests.** `tests/reader/test_consumers.py` and `Interface.AWaitForARunIsForThatOfTheReadersJob`.
