# Eight closed runs kept every other from closing

**Found** by an independent test of the clients, with a plug-in that hangs.

**Cause.** A helper does eight pieces of such work at once, and settling kept its place until the run's whole backlog was published.

**Fix.** It gives the place up after 1 s, and goes on. The queue is there to spread out many short jobs. An open run's backlog has never had a place in it.

**Test.** The second of `tests/faults/test_closed_runs.py`, which fails without the fix.

**Cost.** With a slow store, eight more runs can begin to settle each second, each with its snapshot in memory.
