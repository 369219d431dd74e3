# An open joined a run that had been removed

**Found** by the testers of the ledger, of open leads and of the record. A job that was run again after its folder had been removed was told SAVED, and no step appeared. It took a third job of one name, or etcd down, or a store that needed 0.4 s, or a helper that was just starting.

**Cause.** The pool's directory turned a name into a run. Only the first helper asked the store, only about the newest run that it knew at that moment, and it took 0.3 s of silence for a yes.

**Fix.** A request to open carries the uid that the store has shown since it began. No helper answers from an entry with another uid: it asks the store first, and waits. One more helper than may fail is asked in turn, so a hung mount costs 0.2 s.

Joining a run that has a living writer while the store is down was considered. A job that was killed a moment ago looks alive, so that would have left the bug in its commonest form.

**Test.** In `tests/cli/test_reused_names.py`, `test_every_job_of_a_removed_name_gets_a_new_run` and `test_a_store_that_does_not_answer_is_not_taken_to_have_the_run`.

**Cost.** `open` now waits while the store is down, also for a run that other ranks are writing. Ranks that have opened their run go on.
