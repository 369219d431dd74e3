# Two pools counted and cancelled each other's Slurm jobs

**Found by** reading the hook, and then shown on a real Slurm.

**Symptom.** With two jobs queued for one pool, the hook of a second submitted none, and cancelled them when it wanted none.

**Cause.** Every helper's job had the name `tidepool-helper`.

**Fix.** The name has a hash of the pool file's path. A job that was submitted by hand takes that name as it starts. While it is queued it counts for every pool, which keeps `--max`, and is never cancelled.
The hook signals only jobs that it has listed, since a helper's id may be that of a job on another cluster.

**Tests.** `test_two_pools_leave_each_other_s_jobs_alone` and the test after it in `tests/examples/test_slurm_cluster.py`. They fail with the scripts of 598ee29. The stand-ins for `squeue` in
`tests/scaling/test_autoscale.py` now list jobs with their names.

**Cost.** A queued job that was submitted by hand makes the user's other pools one helper smaller until it starts.
