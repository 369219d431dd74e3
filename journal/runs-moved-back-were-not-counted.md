# Runs that were moved back were not counted

**Found** by an independent test of the operator's tools. The folder of 40 unfinished runs was moved out of the store and back, with one `status` between. The next `status` listed 16, with `unlisted_runs` 0 and no alert. Each further call finds up to 16 more.

**Cause.** `list_left_runs` reads `kMostAway` notes of runs that were away, and does not count the others.

**Test.** `tests/cli/test_returned_runs.py` is expected to fail. No fix has been tried.
