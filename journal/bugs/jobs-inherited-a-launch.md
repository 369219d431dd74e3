# A job inherited the launch of the rank that submitted it

**Found by** an independent test of the software around the pool, for `srun`. The same fault with MPICH and Open MPI showed while that was being fixed.

**Symptom.** In a job that a task had submitted, plain programs shared one default run, and a step was published with the blocks of two of them. With the variables of an MPI rank inherited,
the job's programs were refused, or an `srun` in it was taken for the old `mpirun`.

**Cause.** `sbatch` exports the submitter's variables, and Slurm does not clear those of its step. With one task on each node, a batch script and task 0 have the very same Slurm variables.

**Fix.** `src/writer/origin.cpp` asks who set the variables.

| Variables | They count if |
|---|---|
| Of an `mpirun` | An ancestor at or below Slurm's task lacks them, or is a Hydra proxy. If the task itself began with them, they were inherited |
| Of a step | The title of `slurmstepd` names a numbered step, and the task began in this job. If the daemon is hidden, the cgroup's path serves, or a `SLURM_GTIDS` that no batch script has |

Where neither can be seen, `open` asks for a name. Outside batch jobs the variables of an `mpirun` are believed, since nothing else carries them away from the launcher.

**Tests.** In `tests/writer/test_slurm_runs.py`: `test_a_job_that_a_rank_has_submitted` for the three launchers, `test_programs_in_a_job_that_a_task_has_allocated`, and the test of a
container. All fail on 598ee29. A `/proc` with `hidepid=2` was tried by hand with `srun` and MPICH. Cgroup paths are tested only as text, and PBS, LSF, Intel MPI and Open MPI 5 were not run.

**Cost.** Two cases that used to get a default run are now refused: an `mpirun` in a batch job whose ranks are in containers with their own process ids, and task 0 alone on its node with both
`slurmstepd` and its cgroup hidden. A process under a launcher reads its ancestors' environments at `connect` and `open`.

**Rejected.** Knowing the MPI daemons by name: one with another name would have split its launch in silence.
