# A pool with Slurm jobs stays above `--max`

**Found by** the tester of installing and deploying.

**How it shows.** With three lasting helpers on each of three machines, and further ones as Slurm jobs, `autoscale` logs the same shrink
again and again. The jobs keep their nodes until their time limit.

**Cause.** `operator/scaling/hook.cpp` chooses among all helpers that are not seeds. The Slurm hook passes over those that are no jobs, and
drains no job in their place. The hook's arguments confirm it.

**Fix.** The hook gets all helpers that may go in `TIDEPOOL_SPARE_HELPERS`, and drains jobs among them in place of those that it cannot. Any part of that list leaves the seeds and enough domains.

**Test.** `test_a_pool_of_lasting_helpers_and_slurm_jobs_shrinks_to_its_maximum`.
