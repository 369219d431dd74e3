# Job check fails a finished job

**Found by** a tester of C, Fortran and launches.

**How it shows.** In a pool of 12 with three seeds, `tidepool run` exits with 75 for about 5% of correct jobs that call `finish`. While etcd is paused it is about half. Every step is published.

**Cause.** `OperatorDesk::read_members` takes members that have dropped a finished ledger for silent ones, and `check_run` asks each seed only once. This was read from the code.

**Not fixed.** It has no test yet.
