# Under a limit on memory, a burst ends helpers

**Found by** a tester of the fixes.

**How it shows.** With `prlimit --data`, each of four helpers may take 40 MB more than its `VmData` when idle. Eight ranks then send 8 MB each:
`tidepool generate POOL --simulations 4 --ranks 2 --steps 2 --period 1 --encode helper --pictures --features-above 0.1`. All four helpers end.

**Cause.** `bad_alloc` is caught only in jobs that return a `Result`. The logs show three other ends: the codec's invariant "out of memory for the codec" aborts,
an uncaught `bad_alloc` on a thread terminates, and one on the event loop exits with 1.

**Tried.** With `bad_alloc` thrown in place of the codec's invariants, three of four helpers still ended with status 1 at 40 MB, and none at 100 or 200 MB (one run each). That change was not kept.
A fix needs the event loop to bear a failure of any allocation, or the caches and intake to be sized by the limit.

**Not fixed.** `test_helpers_outlast_a_burst_under_a_limit_on_memory` is expected to fail.
