# Under a limit on memory, a burst ends helpers

**Found by** a tester of the fixes.

**How it shows.** With `prlimit --data`, each of four helpers may take 40 MB more than its `VmData` when idle. Eight ranks then send 8 MB each:
`tidepool generate POOL --simulations 4 --ranks 2 --steps 2 --period 1 --encode helper --pictures --features-above 0.1`. All four helpers end.

**Cause.** `bad_alloc` is caught only in jobs that return a `Result`. The logs show three other ends: the codec's invariant "out of memory for the codec" aborts,
an uncaught `bad_alloc` on a thread terminates, and one on the event loop exits with 1.

**Tried first.** With `bad_alloc` thrown in place of the codec's invariants, three of four helpers still ended at 40 MB. The event loop cannot bear the failure of just any allocation.

**Fix.** A helper keeps 48 MiB in reserve, untouched, and `new` frees a part of it before it fails. Jobs that return a `Result`, and the encoding of a piece, get the failure instead.
A piece is taken only if the reserve is whole, and 32 to 64 MiB and twice the bytes on their way can be allocated too. That is found by trying, since either limit may change and the heap has free memory that no figure shows. Otherwise the answer is BUSY, and the helper stores what it holds.
Both limits count whole stacks, so threads get 2 MiB and not 8, and a lane gets a second thread only while 80 MiB are free.
The first figures were three times the bytes and 256 MiB. The tester of the fix showed that those refused a block of 120 MiB under a limit of 480, and let one hung plug-in hold up all others.

**Test.** `tests/faults/test_memory_limit.py`.

**Cost.** Two `getrlimit` calls for a piece, and under a limit a mapping that is undone at once. A helper with under 56 MiB to spare takes no block of 8 MiB.
One with under 80 MiB starts no further thread, so a hung plug-in or call to the store then holds up others. With 70 MiB to spare and a plug-in that hung in twelve runs, another run's step was not published in 5 s; with 700 MiB it was (one run each).
That has no test, since a helper with a little less memory takes no block, and one with a little more does not show it.
