# Open MPI gave the machines of one launch different runs

**Found by** an independent test of the clients.

**Symptom.** With `PBS_JOBID`, `LSB_JOBID` or `TIDEPOOL_RUN` in the job's script, the ranks beside `mpirun` wrote to one run and the others to another. The job exited with 0, and nothing was published.

**Cause.** Open MPI passes only its own variables through ssh, and the run's name was made from others.

**Fix.** The launch's mark has only what Open MPI passes on, and the pool gives all ranks the name that the first wished for. Ranks that have `TIDEPOOL_RUN` from their launcher tell the pool so.
If others of the launch ask for a default run, whichever come second fail, with the advice to pass `-x TIDEPOOL_RUN`.

The launch cannot be made to work instead: a rank on another machine that opens first could learn the name only by waiting for a peer. Letting it follow when it comes second would make a job that fails now and then.

**Tests.** `test_machines_that_lack_the_batch_job_s_variables_share_the_run` and `test_a_launch_fails_unless_every_machine_has_the_run_s_name` in `tests/writer/test_default_runs.py`, with the real `mpirun` and a
stand-in for ssh. They fail on 598ee29. The script that found it still reports the case of `TIDEPOOL_RUN`, since it expects steps where there is now an error.

**Cost.** One call at `open`. The run's name may lack the job's id, if a rank without it asks first.
