# Job check misses an idle run

**Found by** a tester of C, Fortran and launches.

**How it shows.** `tidepool run --pool` does not find a run that has gone idle, and exits with 0 although steps named in `finish` were never sent. It says that the pool has no such run.

**Cause.** `add_runs_named` sees an idle run only if it holds unpublished blocks.

**Not fixed.** `test_a_job_fails_for_unsent_steps_of_a_run_that_has_gone_idle` is expected to fail.
