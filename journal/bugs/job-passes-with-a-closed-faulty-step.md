# Job passes with a closed faulty step

**Found by** a tester of the writers.

**How it shows.** `tidepool run` exits with 0 for a step that can never be published, if the run was closed first. Without `tidepool close`, a step with boxes that overlap gives 120.

**Cause.** `check_run` passes a closed run whose unpublished steps have all their blocks.

**Not fixed.** `test_a_job_fails_for_a_faulty_step_of_a_run_that_it_has_closed` is expected to fail.
