# An open joined a run that had been removed

**Found** by the testers of the ledger, of open leads and of the record. A job that was run again after its folder had been removed was told SAVED, and no step appeared. It took a third job of one name, or etcd down, or a store that needed 0.4 s, or a helper that was just starting.

**Cause.** The pool's directory turned a name into a run. Only the first helper asked the store, only about the newest run that it knew at that moment, and it took 0.3 s of silence for a yes.

**Fix.** A request to open carries the uid that the store has shown since it began. No helper answers from an entry with another uid: it asks the store first, and waits. One more helper than may fail is asked in turn, so a hung mount costs 0.2 s.

At first `open` also waited while the store was down. That broke the promise that sends go on in an outage, for ranks that open late. So a run with a live ledger is still joined if every look fails, or none ends in 4 s.

**That left** a job that was run again during an outage, before its removed run had gone idle. The helper cannot tell it from a late rank, but the rank can, since it has its [launch's key](../computed-runs.md).
The answer now says that the store has not shown the run. The rank goes on if the run's name has its key, or the roster has it from a peer. Otherwise it waits for the store.
A plain process waits even for a run that it has opened itself: a notebook removes a run and writes it again in one process. `test_a_job_does_not_join_a_removed_run_while_the_store_is_down` and the test before it show both sides.

At first each new try gave the store the same 4 s, so a store that was only slower than that kept a new job out for good. A rank that the roster does not know now says so as it asks again, and the look gets 60 s (`test_a_new_job_opens_a_named_run_though_the_store_is_slow`).

**Test.** In `tests/cli/test_reused_names.py`, `test_every_job_of_a_removed_name_gets_a_new_run` and `test_a_slow_store_is_not_taken_to_have_the_run`.

**Cost.** A look at the store for each open, and 4 s while the store hangs.
