# Job passes with a gap on another machine

**Found by** a tester of C, Fortran and launches.

**How it shows.** `tidepool run` exits with 0 in silence if a coupled job's simulation on another machine lacks a block. Without the command, the rank names the block.

**Cause.** The rank leaves the verdict to `tidepool run` even if it could leave no note of its run, and the command asks the pool for the name only with `--pool`.

**Fix.** The command also [asks for the name](job-check-misses-an-idle-run.md) in each pool that a local rank has used. A pool that none has used still needs `--pool`.

**Test.** `test_a_job_fails_for_a_missing_block_of_a_simulation_on_another_machine`.
