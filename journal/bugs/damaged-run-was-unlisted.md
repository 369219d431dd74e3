# A run with a damaged file vanished from `status`

**Found** by an independent test of damaged files. With one bit flipped in its snapshot or declaration, a run with unpublished blocks was not listed, and the pool was "Healthy".

**Cause.** The listing passed on only errors of the store, and dropped a run for any other. A damaged snapshot also left no note, and a lost one had its note removed.

**Fix.** Such a run is listed, and its status gives the damage. A note goes only if there is a later snapshot, or the run is deleted. A damaged note counts as a run that is not listed.

**Test.** `test_a_damaged_run_stays_listed` in `tests/cli/test_pool_identity.py`. The fix costs nothing.
