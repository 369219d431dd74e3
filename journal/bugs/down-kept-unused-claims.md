# A pool that stopped kept its claim on runs that it was opening

**Found** by an independent test of the operator's tools. Jobs opened runs during `down`, which exited with 0. With a new key the pool then refused 18 of its own 48 runs, and so did a second pool.

**Cause.** A claim comes before the ledger gets members, and only the next snapshot ends it. If no members were found, none was written.

**Fix.** A helper that has tried to resume a run, and has given up or drains, looks for the claim. If it is there, the helper hands the ledger over from the store to the store, and settles it as usual.
It does so only for the very snapshot that etcd names: any other may have lost to members, whose own snapshot must be the next.

**Test.** `test_a_pool_that_stops_keeps_no_run_that_it_was_opening`, which fails without the fix.

**Cost.** Such a drain waits up to 15 s for a store that hangs. A helper that is killed between the claim and the members still leaves the claim, until its pool opens the run again.
