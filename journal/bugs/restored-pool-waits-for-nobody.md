# A restored local pool has a run that waits for nobody

**Found by** the tester of the operator's tools.

**How it shows.** A backup copies `etcd` and `helpers` before a run opens, and `store` after. Once it is restored, the run's sends are BUSY.
The logs ask for `forget`, which refuses each helper as alive, and `down` fails.

**Cause.** By reading: the helpers have the ids of the lost members (`operator/local/resize_plan.cpp`), so those count as emptied, and never
as silent.

**Not fixed.** No fix has been tried.

**Test.** `test_a_run_goes_on_in_a_local_pool_whose_helpers_are_restored_from_before_it` in `tests/open_bugs/test_recovery.py` is expected
to fail.
