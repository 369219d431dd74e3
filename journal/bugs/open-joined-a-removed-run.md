# An open joined a run that had been removed

**Found** by the testers of the ledger, of open leads and of the record. A job that was run again after its folder had been removed was told SAVED, and no step appeared. It took a third job of one name, or etcd down, or a store that needed 0.4 s, or a helper that was just starting.

**Cause.** The pool's directory turned a name into a run. Only the first helper asked the store, only about the newest run that it knew at that moment, and it took 0.3 s of silence for a yes.

**Fix.** A request to open carries the uid that the store has shown since it began. No helper answers from an entry with another uid: it asks the store first, and waits. One more helper than may fail is asked in turn, so a hung mount costs 0.2 s.

At first `open` also waited while the store was down. That broke the promise that sends go on in an outage, for ranks that open late. So a run with a live ledger is still joined if every look fails, or none ends in 4 s.

**What is left.** A job that is run again during an outage, before its removed run has gone idle, joins that run. Nothing can tell it from a late rank. Its new blocks go aside, and it gets `Closed` once the store is back.

**Test.** In `tests/cli/test_reused_names.py`, `test_every_job_of_a_removed_name_gets_a_new_run` and `test_a_slow_store_is_not_taken_to_have_the_run`.

**Cost.** A look at the store for each open, and 4 s while the store hangs.
