# Salloc in a job drops the run

**Found by** a tester of C, Fortran and launches.

**How it shows.** In a Slurm job, `tidepool run -- salloc ...` gives each `srun` its own run. Nothing is published, and it exits with 0 and a warning. The same command works on a login node.

**Cause.** `given_run` drops the name in any other job if `tidepool run` was itself in one.

**Fix.** The variables of the two kinds of job differ only in that `sbatch` sets `ENVIRONMENT=BATCH`, which an allocation inherits from the job around it. `tidepool run` now empties it, so that it shows a submission since. Another job counts as submitted too if the variable has been changed or unset.

**Test.** `test_in_a_batch_job_its_run_goes_to_salloc_but_not_to_sbatch`.

**Cost.** The command no longer sees `ENVIRONMENT=BATCH`.
