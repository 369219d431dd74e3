# `migrate` deleted votes that it could not read

**Found** by a tester of the operator's tools. With one helper down, two others saved blocks. A burst of `EIO` during `migrate` then made it report fewer blocks, delete the segments and exit with 0.

**Cause.** `find_old_segments` ignored the count of unreadable pages, so a partly read folder counted as a whole copy. An entry that was sound in the scan and damaged in the next read was skipped too.

**Fix.** Either now stops `migrate` before it changes anything.

**Test.** `test_votes_that_cannot_be_read_are_not_passed_over` in `tests/cli/test_migration_faults.py`.

**Cost.** If a page stays unreadable, the operator must move that `votes/` away.
