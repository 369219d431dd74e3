# Own run name splits a launch

**Found by** a tester of C, Fortran and launches.

**How it shows.** Under `tidepool run`, a script's own `TIDEPOOL_RUN` splits an Open MPI launch that lacks `-x`, so two cases can mix in a step. Without `tidepool run` the launch is refused.

**Cause.** Ranks that lack the variable fall back on the job's name in `given_run`, and never ask the pool about their launch.

**Fix.** `tidepool run` has Open MPI [forward](submitted-job-joins-the-old-run-over-ssh.md) `TIDEPOOL_RUN` with the value that `mpirun` has.

**Test.** `test_and_a_name_that_the_job_s_script_has_set`.

**Since** runs are [computed](../computed-runs.md), nothing is forwarded. The ranks beside `mpirun` refuse a bare `TIDEPOOL_RUN`, and `tidepool run --name` gives a name to all.

A tester found that any word with the variable's name on `mpirun`'s line passed for `-x`, as did a `-x` for only one of its programs. The launch was then split, and ended with 0.
Each program must now have the option: `test_a_launch_fails_if_its_line_only_mentions_the_run_s_variable` and `test_a_launch_fails_if_only_one_of_its_programs_gets_the_run_s_name`.
