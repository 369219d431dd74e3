# The marks `finished` and `closed` made a moved folder again

**Found** by the testers of the ledger and of the record. The next run of the name read as finished although its job had died, or the name could not be opened at all.

**Cause.** Both were written by path, with no look at the uid.

**Fix.** They go through `RunFolder`, which never makes a run's folder. See [A run's folder](../run-folder.md).

**Test.** `test_a_run_that_is_moved_before_it_is_marked_finished_leaves_no_mark` in `tests/cli/test_reused_names.py`.

**Cost.** Two reads of the declaration for each mark.
