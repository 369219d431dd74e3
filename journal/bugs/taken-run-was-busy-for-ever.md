# A writer whose run had gone to another pool was BUSY for ever

**Found** by an independent test of two pools on one store. The first pool was stopped under a writer, the second took the run, and the first started again.

**Cause.** A send wakes a parked run in the background, and that dropped the conflict.

**Fix.** The helper notes the conflict, and answers the proposals that were waiting for it. Later ones ask again, since the other pool may give the run up at any time.

**Test.** `test_a_writer_whose_run_has_gone_to_another_pool_gets_a_conflict` in `tests/cli/test_pool_identity.py`. The fix costs nothing.
