# Job passes with a closed faulty step

**Found by** a tester of the writers.

**How it shows.** `tidepool run` exits with 0 for a step that can never be published, if the run was closed first. Without `tidepool close`, a step with boxes that overlap gives 120.

**Cause.** `check_run` passes a closed run whose unpublished steps have all their blocks.

**Fix.** It waits up to 10 s for the closing to end, and then fails the job for any unpublished step. It also passed a closed run whose `finish` had named a step that was never sent, so a run's status now has that step.

**Tests.** `test_a_job_fails_for_a_faulty_step_of_a_run_that_it_has_closed` and `test_a_job_fails_for_unsent_steps_of_a_run_that_it_has_closed`.
