# A writer's ninth run went idle

**Found** by comparing the manual with itself: one sentence said that a run stays while a writer has it open, and the next that a rank keeps eight.

**How it showed.** One process opened 64 runs, as an ensemble does. After the idle time all but eight had left the pool, so their next steps needed etcd and the store.

**Cause.** No call lets go of a single run, so a rank reports only those that it used last. Eight is within real use.

**Fix.** It reports 64, which is more simulations than the whole centre runs at once. Some limit must stay: a program that goes through thousands of runs would otherwise keep a ledger and an entry in etcd for each.

**Test.** `tests/cli/test_many_runs.py`, which failed with eight.

**Cost.** Such a program keeps 56 more ledgers.
