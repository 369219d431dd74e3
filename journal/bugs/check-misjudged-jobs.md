# `tidepool check` passed a split job, and failed a requeued one

**Found by** a tester of launches, before any release had the command.

**How it showed.** Under `tidepool run --exec`, a script with a launch for each output split its simulation, and the check gave 0 where `tidepool run` gives 120.
And the manual's `--run "$SLURM_JOB_ID."` gave 120 in a correct job that had been requeued, for the half step of its preempted attempt.

**Fix.** The check groups runs by the job's name with which they begin, and judges each job's launches. In a requeued job it leaves out default runs with fewer restarts.

**Tests.** `test_it_too_tells_of_launches_that_have_split_a_simulation` and `test_a_requeued_job_does_not_answer_for_its_earlier_attempt`.
