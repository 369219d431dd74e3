# Salloc in a job drops the run

**Found by** a tester of C, Fortran and launches.

**How it shows.** In a Slurm job, `tidepool run -- salloc ...` gives each `srun` its own run. Nothing is published, and it exits with 0 and a warning. The same command works on a login node.

**Cause.** `given_run` drops the name in any other job if `tidepool run` was itself in one.

**Not fixed.** It has no test yet.
