# Two helpers under Slurm had one id

**Found by** reading `examples/slurm/helper.sh`, after default runs had shown the same fault.

**Symptom.** A helper's job that a task of an array had submitted took that task's id, and one submitted by a restarted job began with its count of restarts. The hook would then drain the wrong job.

**Cause.** The id came from `SLURM_ARRAY_*` and `SLURM_RESTART_COUNT`, which Slurm sets only for arrays and restarts, and otherwise leaves as inherited.

**Fix.** The script asks `squeue`. After an independent test's remark it also passes options on to the helper, which had no way to get the pool's plug-ins, and asks for 2 GB.

**Test.** `tests/examples/test_slurm_cluster.py::test_helpers_are_named_after_their_own_jobs_and_are_drained_one_by_one`, which fails with the scripts of 598ee29.

**Cost.** Two calls to Slurm's controller as each helper starts.
