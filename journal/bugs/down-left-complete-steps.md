# `down` succeeded with complete steps unpublished

**Found** by an independent test of the operator's tools, with the store away for 6 s while a stopping pool published a backlog.

**Cause.** A drainer was free after one attempt to publish a parked ledger, whatever came of it.

**Fix.** That holds only while an active helper is left to try again. Otherwise every drainer stays, and tries, for as long as the failure is one that may pass.

**Test.** `test_the_last_helpers_stay_until_complete_steps_are_published` in `tests/cli/test_stopping_pools.py`.

**Cost.** The last helpers of a pool wait for the store, and for a silent holder of a complete step.
