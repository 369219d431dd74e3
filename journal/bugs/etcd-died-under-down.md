# `down` and `scale` timed out when a local pool's etcd died

**Found** by an independent test of the operator's tools, which killed processes at random. Reading the code then showed that `down` also gave up on helpers that were publishing a long backlog.

**Cause.** Both commands started etcd once, and then watched only the helpers. The only progress that they saw was a helper arriving.

**Fix.** The loop that restarts dead helpers restarts etcd too, up to ten times. A drainer touches its `phase` file when it has written a pack or published a step of a parked ledger, and that counts as progress.
Other work does not count, since a drainer that is stuck in a live run could go on with it for ever.

**Test.** The tests of `down` and `scale` in `tests/cli/test_stopping_pools.py`. All three fail without the fix.

**Cost.** One look at each etcd member's lock every 20 ms, while a command waits.
