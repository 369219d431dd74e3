# `close` ended another run of the name

**Found** by the testers of the ledger and of the record. It said Closed of a removed run while the one in the store stayed open. And a helper that woke from a pause closed the next run.

**Cause.** It took the directory's newest run of the name, anew in each turn of its loop.

**Fix.** The store names the run, once. The helper then [asks whether the command still waits](late-open-declares-a-phantom.md).

**Test.** `test_close_ends_the_run_that_is_in_the_store` in `tests/cli/test_reused_names.py`.

**Cost.** One read.
