# Job check fails a finished job

**Found by** a tester of C, Fortran and launches.

**How it shows.** In a pool of 12 with three seeds, `tidepool run` exits with 75 for about 5% of correct jobs that call `finish`. While etcd is paused it is about half. Every step is published.

**Cause.** `OperatorDesk::read_members` takes members that have dropped a finished ledger for silent ones, and `check_run` asks each seed only once. This was read from the code.

**Fix.** If the members answer that they no longer have the ledger, the helper reads the run from the store. For a ledger that has moved to other members, the command asks again for 10 s while the pool answers.

**Test.** `test_a_job_passes_though_the_seeds_have_not_heard_that_its_runs_are_finished`.
