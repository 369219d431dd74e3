# A restored local pool has a run that waits for nobody

**Found by** the tester of the operator's tools.

**How it shows.** A backup copies `etcd` and `helpers` before a run opens, and `store` after. Once it is restored, the run's sends are BUSY.
The logs ask for `forget`, which refuses each helper as alive, and `down` fails.

**Cause.** By reading: the helpers have the ids of the lost members (`operator/local/resize_plan.cpp`), so those count as emptied, and never
as silent.

**Fix.** `forget` of a living helper gives up the earlier members of its id whose votes it lacks. They get entries of their own, as unlisted holders do. And such a helper may drain, if its ledger needs `forget` anyway.
Going on with no operator would take an absence for proof: the disks may only be unmounted.

**Test.** `test_a_run_goes_on_in_a_local_pool_whose_helpers_are_restored_from_before_it` in `tests/faults/test_recovery.py`.

**Cost.** None.
