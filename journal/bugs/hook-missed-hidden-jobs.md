# The Slurm hook passed `--max` in a hidden partition

**Found by** an independent test of the software around the pool.

**Symptom.** Each call of the hook submitted the missing helpers again, and the pool reached 9 with `--max 5`.

**Cause.** `squeue` hides even a user's own jobs in a hidden partition.

**Fix.** `--all`. The hook also drops the `SQUEUE_*` and `SCANCEL_*` variables, which hide jobs likewise.

**Test.** `tests/examples/test_slurm_cluster.py::test_the_hook_counts_and_cancels_jobs_in_a_hidden_partition`, as an ordinary user. It fails with the scripts of 598ee29. The fix costs nothing.
