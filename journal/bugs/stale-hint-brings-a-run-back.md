# A stale hint brings an archived run back

**Found by** the tester of the ledger.

**How it shows.** A job opens and finishes a run while etcd is down, and its folder is archived. Once etcd is back, about half of such runs
are listed again with a ledger that cannot be read. The pool is unhealthy for good, and the former members never drain.

**Cause.** By reading: a holder that was no member posts the epoch that it last knew (`helper/core/duties.cpp`). `helper/ledger/look_up.cpp`
keeps a removed run while any member's process lives, without asking whether it has a copy.

**Fix.** The members of a removed run are always asked. If more of them lack it than the ledger bears, it leaves the pool. One that has votes keeps them.

**Test.** `test_runs_that_finished_and_were_archived_while_etcd_was_down_do_not_return` in `tests/faults/test_recovery.py`.

**Cost.** None.
