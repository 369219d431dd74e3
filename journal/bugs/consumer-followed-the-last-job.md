# The manual's consumer followed the previous job

**How it showed.** A producer and a consumer were started by one `tidepool run`, on two days. Tuesday's consumer was ready first, read Monday's finished run, and exited with 0.

**Cause.** `wait(name)` gave the newest run as soon as there was any.

**Fix.** A reader that is part of a job waits for that job's run. It knows that by its name, or by the job's notes if a program has chosen the name. C, C++ and Fortran have the same wait.

In a batch job without `tidepool run`, another batch job's run is taken only while it is open, or if it began after the reader, since a consumer may have a job to itself. If the previous job is still running, or was killed in the last minute, that is the wrong one.

| Rejected | Why |
|---|---|
| Take only a run that begins after the consumer | The producer may be first. |
| Never take a finished run | A quick producer may have finished, and a program in no job follows finished runs on purpose. |
| The same rule for ADIOS2 readers | As with BP5, a job that opens a file for reading wants the one that is there, such as an earlier job's checkpoint. |

**No fix** exists for two processes that share no job. A consumer that finds a finished run sees the same store and the same environment whether or not someone is about to start a producer.

**Tests.** `tests/reader/test_consumers.py` and `Interface.AWaitForARunIsForThatOfTheReadersJob`.
