# MPICH in a Slurm job gave each node its own run

**Found by** an independent test of the software around the pool, on a real Slurm with two nodes.

**Symptom.** `mpiexec.hydra -n 4` in a batch job made two runs, each with half the blocks. Every block was acknowledged, the job exited with 0, and nothing was published.

**Cause.** A machine was known by its proxy's `--proxy-id`. Under Slurm one `srun` starts all the proxies with one command line, so each has `-1`. The pool saw one machine with two
processes, which means two launches. The tests had only numbered proxies.

**Fix.** A proxy without a number is known by the number of a rank that it has started. Such a launch's mark also has the job and step, which all its proxies share.

**Test.** `tests/writer/test_slurm_runs.py::test_launches_in_a_batch_job[mpich]`, on a real Slurm. It fails on 598ee29.

**Cost.** None. `SLURM_NODEID` would have served too, but only under Slurm.
