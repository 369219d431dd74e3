# Own run name splits a launch

**Found by** a tester of C, Fortran and launches.

**How it shows.** Under `tidepool run`, a script's own `TIDEPOOL_RUN` splits an Open MPI launch that lacks `-x`, so two cases can mix in a step. Without `tidepool run` the launch is refused.

**Cause.** Ranks that lack the variable fall back on the job's name in `given_run`, and never ask the pool about their launch.

**Not fixed.** `test_a_name_that_reaches_only_some_ranks_of_a_job_does_not_split_their_launch` is expected to fail.
