# Two launches of `srun` had one run

**Found by** an independent test of the software around the pool, for requeued jobs. The manual gave two clusters on one pool as a limit.

**Symptom.** A job that inherited `SLURM_RESTART_COUNT=1` and was then requeued had the run `2.0.1` twice, and a step was published with a block of each launch. Jobs with one number on two
clusters did the same.

**Cause.** The run was named from variables that were taken never to recur.

**Fix.** The name is now only a wish. A launch is known by a mark, which for `srun` adds the cluster's name and `srun`'s port, and the pool gives each launch the first name that no other has,
with `-2`, `-3` and so on. A port can recur too, so a job with a count of restarts is also told apart machine by machine, as MPICH's launches are. Adding a hash to every name would have needed
no call, but scripts compute `JOB.STEP.0`.

A wrong guess was that all tasks of a step share a port. The parts of a heterogeneous step each have their own, so their mark has none, and they too are told apart by machine. `srun`'s host is left out,
since each node is given the address that it saw.

**Tests.** `test_a_requeued_job_that_inherited_its_count_of_restarts` and `test_two_clusters_that_give_out_one_job_number` in `tests/writer/test_slurm_runs.py`. Both fail on 598ee29.
A heterogeneous step was run by hand only, since Slurm takes half a minute to start one.

**Cost.** A default run under `srun`, or under Open MPI 4 or Intel MPI on several machines, costs each rank one more call at `open`, and the store two small files. At first that call also
[needed the store](late-ranks-needed-the-store.md).
FIND_RUN has changed, and `.launches` has two new kinds of file.

## What is left

- **Simulations of one name that one launch runs in turn share a run.** Ranks that start a program for each output make the very same calls, and must share one. Nothing but a name tells them apart.
- **Launches that look alike depend on the helpers' clocks.** A machine finds a run that another began, whose ranks have gone. They may be this launch's quick ranks, or all that opened of an earlier launch, and only the
  time tells which. Joining only after a fresh sign of life needs no clock, but fails every short launch whose first machine has closed before the next asks. That was judged worse, and not tried.
- A cluster whose job numbers start again can give a step the port of its namesake. For the default range of ports that is one chance in about 28,000.

The first two have tests that are expected to fail, in `tests/writer/test_default_runs.py`.
