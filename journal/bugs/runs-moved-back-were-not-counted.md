# `unlisted_runs` was too low or too high, and read as exact

**Found** by an independent test of the operator's tools. The folder of 40 unfinished runs was moved out of the store and back, with one `status` between. The next `status` listed 16, with `unlisted_runs` 0 and no alert. A review found that the figure could also be too high, though the text and the alert gave it as exact.

**Cause.** `list_left_runs` read 16 notes of runs that were away, and did not count the others. Of the rest it counted notes, and a run has one for each time that it has left.

**Fix.** It counts runs, which a note's name tells apart. It reads the notes of absent runs 16 at a time, for as long as it finds one that is back, and counts those that it has not read. An unread note may be out of date, so the text says "at most" and the alert "up to".

**Test.** `tests/cli/test_returned_runs.py` and `tests/cli/test_many_left_runs.py` fail without the fix.

**Cost.** Once over 16 unfinished runs have been moved or removed by hand, `status` has a line that counts the unread ones. It is no alert, since they may be gone for good. A few runs that come back among many that do not can take several calls to be listed.

**Rejected.** Reading every such note. Those of removed runs never go, so each `status` would get slower.
