# Job check misses an idle run

**Found by** a tester of C, Fortran and launches.

**How it shows.** `tidepool run --pool` does not find a run that has gone idle, and exits with 0 although steps named in `finish` were never sent. It says that the pool has no such run.

**Cause.** `add_runs_named` sees an idle run only if it holds unpublished blocks.

**Fix.** LIST_LEFT_RUNS can ask for a run's name, and the helper then looks for it under each simulation in the store.

**Test.** `test_a_job_fails_for_unsent_steps_of_a_run_that_has_gone_idle`.

**Cost.** A few reads for each simulation's name. Done for every job, that took a tester 25 s with 1,000 names, so it is done only if no other way has found a run.

## Beside a run that is found

Such a run was still missed if the job had another. It now keeps its mark in `.unfinished` until it has the step that `finish` named, or is closed, so the ordinary listing has it. The store is also searched if that listing is cut short.

**Test.** `test_a_job_fails_for_an_idle_run_s_unsent_steps_beside_a_run_that_it_finds`.

**Cost.** `status` lists such a run too.
